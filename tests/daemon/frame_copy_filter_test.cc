#include "daemon/frame_copy_filter.h"

#include <gmock/gmock.h>

#include <random>
#include <vector>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr CallId kFirstCall{1};
constexpr CallId kSecondCall{2};

class FrameCopyFilterTest : public testing::Test {
 protected:
  void receive_frame(CallId call, std::uint64_t sequence, Duration submit_time,
                     const std::string& payload) {
    now_ = std::max(now_, submit_time + 10ms);
    const ByteView bytes = as_byte_view(payload);
    const Frame frame{.sequence = sequence,
                      .age = now_ - submit_time,
                      .payload = Bytes(bytes.begin(), bytes.end()),
                      .speaker = "carol"};
    if (filter_.admit_frame(call, frame, TimePoint(now_))) admitted_.push_back(payload);
  }

  void receive_copies(std::uint64_t sequence, Duration submit_time, const std::string& payload) {
    for (const CallId call : {kFirstCall, kSecondCall})
      receive_frame(call, sequence, submit_time, payload);
  }

  FrameCopyFilter filter_;
  Duration now_{};
  std::vector<std::string> admitted_;
};

TEST_F(FrameCopyFilterTest, FirstFramesStayInOrder) {
  receive_frame(kFirstCall, 1, 20ms, "1");
  receive_frame(kSecondCall, 0, 0ms, "0");
  receive_frame(kSecondCall, 1, 20ms, "1");
  EXPECT_THAT(admitted_, ElementsAre("1"));
}

TEST_F(FrameCopyFilterTest, FramesAfterASilenceStayInOrder) {
  receive_copies(0, 0ms, "0");
  receive_frame(kFirstCall, 2, 10020ms, "2");
  receive_frame(kSecondCall, 1, 10000ms, "1");
  receive_frame(kSecondCall, 2, 10020ms, "2");
  receive_frame(kSecondCall, 3, 10040ms, "3");
  EXPECT_THAT(admitted_, ElementsAre("0", "2", "3"));
}

TEST_F(FrameCopyFilterTest, BurstStaysInOrder) {
  receive_copies(0, 0ms, "0");
  receive_frame(kFirstCall, 2, 20ms, "2");
  for (const int index : {1, 2, 3}) receive_frame(kSecondCall, index, 20ms, std::to_string(index));
  EXPECT_THAT(admitted_, ElementsAre("0", "2", "3"));
}

TEST_F(FrameCopyFilterTest, FramesStayInOrderWhenTheSpeakerReturnsToACall) {
  receive_copies(0, 0ms, "0");
  filter_.remove_speaker(kFirstCall, "carol");
  receive_frame(kFirstCall, 1, 1020ms, "2");
  receive_frame(kSecondCall, 1, 1000ms, "1");
  EXPECT_THAT(admitted_, ElementsAre("0", "2"));
}

TEST_F(FrameCopyFilterTest, LostRepetitionDoesNotSplitTheStream) {
  receive_frame(kFirstCall, 0, 0ms, "silence");
  receive_frame(kSecondCall, 1, 20ms, "silence");
  receive_frame(kFirstCall, 1, 20ms, "silence");
  receive_frame(kSecondCall, 2, 40ms, "silence");
  receive_frame(kFirstCall, 2, 40ms, "silence");
  receive_frame(kSecondCall, 3, 60ms, "3");
  receive_frame(kSecondCall, 5, 100ms, "5");
  receive_frame(kFirstCall, 3, 60ms, "3");
  receive_frame(kFirstCall, 4, 80ms, "4");
  EXPECT_THAT(admitted_, ElementsAre("silence", "silence", "silence", "3", "5"));
}

TEST_F(FrameCopyFilterTest, StreamsWithAnEqualKeepaliveLoseNoOtherFrame) {
  receive_copies(0, 0ms, "keepalive");
  receive_frame(kFirstCall, 1, 20ms, "a1");
  receive_frame(kFirstCall, 2, 40ms, "a2");
  receive_frame(kSecondCall, 1, 20ms, "b1");
  receive_copies(3, 60ms, "keepalive");
  receive_copies(4, 80ms, "keepalive");
  receive_frame(kFirstCall, 6, 120ms, "a6");
  receive_frame(kSecondCall, 5, 100ms, "b5");
  EXPECT_THAT(admitted_,
              ElementsAre("keepalive", "a1", "a2", "b1", "keepalive", "keepalive", "a6", "b5"));
}

TEST_F(FrameCopyFilterTest, StreamsThatStartTogetherLoseNoFrame) {
  receive_frame(kFirstCall, 0, 1ms, "a0");
  receive_frame(kFirstCall, 1, 21ms, "a1");
  receive_frame(kSecondCall, 0, 0ms, "b0");
  EXPECT_THAT(admitted_, ElementsAre("a0", "a1", "b0"));
}

TEST_F(FrameCopyFilterTest, StreamsThatMergeStayInOrder) {
  receive_frame(kFirstCall, 0, 0ms, "a0");
  receive_frame(kSecondCall, 0, 10ms, "b0");
  receive_copies(1, 20ms, "1");
  receive_copies(2, 40ms, "2");
  receive_frame(kFirstCall, 4, 80ms, "4");
  receive_frame(kSecondCall, 3, 60ms, "3");
  EXPECT_THAT(admitted_, ElementsAre("a0", "b0", "1", "2", "4"));
}

TEST_F(FrameCopyFilterTest, RandomLossesAndDelaysCauseNoCopyOrReordering) {
  constexpr int kFrameCount = 5000;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Duration> submit_times{0ms};
  const std::array<Duration, 5> intervals{0ms, 3ms, 20ms, 20ms, 3s};
  while (submit_times.size() < kFrameCount)
    submit_times.push_back(submit_times.back() + intervals.at(random() % intervals.size()));
  std::multimap<Duration, std::pair<CallId, int>> arrivals;
  for (const CallId call : {kFirstCall, kSecondCall, CallId{3}}) {
    Duration arrival_time{};
    for (int index = 0; index < kFrameCount; ++index) {
      const Duration delay = std::chrono::milliseconds(random() % 100);
      arrival_time = std::max(arrival_time, submit_times[index] + delay);
      if (index == 0 || random() % 5 != 0) arrivals.insert({arrival_time, {call, index}});
    }
  }
  for (const auto& [arrival_time, frame] : arrivals) {
    const auto [call, index] = frame;
    const Duration estimation_error = std::chrono::microseconds(random() % 2000);
    now_ = std::max(now_, arrival_time);
    receive_frame(call, index, submit_times[index] + estimation_error, std::to_string(index));
  }
  EXPECT_GT(admitted_.size(), kFrameCount * 8 / 10);
  for (std::size_t index = 1; index < admitted_.size(); ++index)
    ASSERT_LT(std::stoi(admitted_[index - 1]), std::stoi(admitted_[index]));
}

}  // namespace
}  // namespace roamlink
