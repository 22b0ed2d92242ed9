#include "call/reorder_buffer.h"

#include <gmock/gmock.h>

#include <map>

#include "crypto/random_sources.h"

namespace roamlink {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ReorderBufferTest : public ::testing::Test {
 protected:
  static TimePoint get_submit_time(std::int64_t sequence) { return TimePoint(sequence * 20ms); }

  void insert_frame(std::int64_t sequence, TimePoint now, bool has_no_predecessor = false) {
    const Bytes payload{static_cast<std::uint8_t>(sequence)};
    const TimePoint submit_time = get_submit_time(sequence);
    buffer.insert_frame(
        {.sequence = static_cast<std::uint16_t>(sequence),
         .has_no_predecessor = has_no_predecessor,
         .payload = payload,
         .sequence_wrap_count = static_cast<std::uint32_t>(sequence >> kFrameSequenceBits)},
        has_full_sequences, {submit_time, submit_time + 100ms, submit_time + 80ms}, now);
  }

  std::vector<std::int64_t> take_sequences(TimePoint now) {
    std::vector<std::int64_t> sequences;
    while (const auto frame = buffer.take_frame(storage, now)) {
      EXPECT_THAT(frame->payload, ElementsAre(frame->sequence % 256));
      sequences.push_back(static_cast<std::int64_t>(frame->sequence));
    }
    return sequences;
  }

  bool has_full_sequences = false;
  CallStats stats;
  ReorderBuffer buffer{stats};
  FramePayload storage;
};

TEST_F(ReorderBufferTest, RetryStoresALateFrameOnceAndNeverBehindAStoredOne) {
  const auto retry_frame = [this](std::uint8_t sequence) {
    const Bytes payload{sequence};
    buffer.retry_frame({.sequence = sequence, .payload = payload}, /*has_full_sequence=*/false,
                       {TimePoint(200ms), TimePoint(300ms), TimePoint(200ms)}, TimePoint(210ms));
  };
  for (const int sequence : {0, 1, 2}) insert_frame(sequence, TimePoint(200ms));
  EXPECT_THAT(take_sequences(TimePoint(200ms)), IsEmpty());
  retry_frame(1);
  retry_frame(2);
  buffer.release_frames(TimePoint(210ms));
  EXPECT_THAT(take_sequences(TimePoint(210ms)), ElementsAre(1, 2));
  retry_frame(0);
  retry_frame(2);
  buffer.release_frames(TimePoint(210ms));
  EXPECT_THAT(take_sequences(TimePoint(210ms)), IsEmpty());
}

TEST_F(ReorderBufferTest, ShorterDeadlineAppliesToFramesThatAwaitTheirRelease) {
  buffer.set_min_release_time(TimePoint(92ms));
  insert_frame(0, TimePoint(80ms));
  insert_frame(1, TimePoint(80ms));
  EXPECT_THAT(take_sequences(TimePoint(91ms)), IsEmpty());
  buffer.shorten_deadline(20ms);
  EXPECT_THAT(take_sequences(TimePoint(92ms)), ElementsAre(1));
}

TEST_F(ReorderBufferTest, HoldsFrameUntilPredecessorArrives) {
  insert_frame(1, TimePoint(50ms));
  EXPECT_THAT(take_sequences(TimePoint(50ms)), IsEmpty());
  insert_frame(0, TimePoint(60ms));
  EXPECT_THAT(take_sequences(TimePoint(60ms)), ElementsAre(0, 1));
}

TEST_F(ReorderBufferTest, StopsHoldingWhenPredecessorWouldBeLate) {
  insert_frame(1, TimePoint(50ms));
  EXPECT_EQ(buffer.get_next_timeout(), TimePoint(100ms));
  EXPECT_THAT(take_sequences(TimePoint(100ms)), ElementsAre(1));
  insert_frame(0, TimePoint(100ms));
  EXPECT_THAT(take_sequences(TimePoint(100ms)), IsEmpty());
  EXPECT_EQ(stats.missed_frame_count, 1);
}

TEST_F(ReorderBufferTest, DoesNotWaitForFramesThatWereNeverSent) {
  insert_frame(9, TimePoint(200ms), true);
  EXPECT_THAT(take_sequences(TimePoint(200ms)), ElementsAre(9));
}

TEST_F(ReorderBufferTest, ReaderThatPollsOftenGetsTheFrameAndNotItsFallback) {
  const Bytes payload{0};
  buffer.insert_frame({.payload = payload, .is_fallback = true}, has_full_sequences,
                      {TimePoint(0ms), TimePoint(100ms), TimePoint(80ms)}, TimePoint(0ms));
  for (TimePoint now(0ms); now <= TimePoint(90ms); now += 2ms)
    ASSERT_THAT(take_sequences(now), IsEmpty());
  insert_frame(0, TimePoint(91ms));
  const std::optional<ReceivedFrame> frame = buffer.take_frame(storage, TimePoint(92ms));
  ASSERT_TRUE(frame);
  EXPECT_FALSE(frame->is_fallback);
}

TEST_F(ReorderBufferTest, ReaderThatPollsEveryFrameIntervalGetsAFallback) {
  const Bytes payload{0};
  buffer.insert_frame({.payload = payload, .is_fallback = true}, has_full_sequences,
                      {TimePoint(0ms), TimePoint(100ms), TimePoint(80ms)}, TimePoint(50ms));
  EXPECT_THAT(take_sequences(TimePoint(62ms)), IsEmpty());
  EXPECT_GT(buffer.get_next_timeout(), TimePoint(90ms));
  EXPECT_THAT(take_sequences(TimePoint(82ms)), ElementsAre(0));
}

TEST_F(ReorderBufferTest, ChecksDeadlineAgainWhenFrameIsTaken) {
  insert_frame(0, TimePoint(30ms));
  insert_frame(1, TimePoint(50ms));
  EXPECT_THAT(take_sequences(TimePoint(101ms)), ElementsAre(1));
}

TEST_F(ReorderBufferTest, ContinuesAfterMoreThanHalfOfSequenceRangeIsDropped) {
  insert_frame(0, TimePoint(30ms));
  EXPECT_THAT(take_sequences(TimePoint(30ms)), ElementsAre(0));
  has_full_sequences = true;
  insert_frame(40'000, get_submit_time(40'000), true);
  EXPECT_THAT(take_sequences(get_submit_time(40'000)), ElementsAre(40'000));
}

TEST_F(ReorderBufferTest, DeliversExactlyTheTimelyFramesOnceAndInOrder) {
  SeededRandom random(3);
  std::multimap<TimePoint, std::int64_t> arrivals;
  std::vector<std::int64_t> expected_sequences;
  for (std::int64_t sequence = 0; sequence < 70'000; ++sequence) {
    bool is_timely = false;
    for (std::uint64_t copy_count = random() % 3; copy_count > 0; --copy_count) {
      const Duration delay = random() % 16 * 10ms + 5ms;
      arrivals.emplace(get_submit_time(sequence) + delay, sequence);
      is_timely |= delay <= 100ms;
    }
    if (is_timely) expected_sequences.push_back(sequence);
  }
  std::vector<std::int64_t> delivered_sequences;
  while (!arrivals.empty() || buffer.get_next_timeout() != kNever) {
    const TimePoint now =
        std::min(arrivals.empty() ? kNever : arrivals.begin()->first, buffer.get_next_timeout());
    for (; !arrivals.empty() && arrivals.begin()->first == now; arrivals.erase(arrivals.begin())) {
      insert_frame(arrivals.begin()->second, now);
    }
    for (const std::int64_t sequence : take_sequences(now)) {
      ASSERT_LE(now, get_submit_time(sequence) + 100ms);
      delivered_sequences.push_back(sequence);
    }
  }
  EXPECT_EQ(delivered_sequences, expected_sequences);
}

}  // namespace
}  // namespace roamlink
