#include "platform/stream/stream_queue.h"

#include <gmock/gmock.h>

#include "roamlink/environment.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

constexpr TimePoint kStart{1h};

std::vector<int> pop_first_bytes(StreamQueue& queue, TimePoint now) {
  Bytes encoded = queue.pop_frames(SIZE_MAX, now);
  std::vector<int> first_bytes;
  for (MutableByteView input(encoded); !input.empty();) {
    first_bytes.push_back(decode_stream_frame(input).value().payload.front());
  }
  return first_bytes;
}

TEST(StreamQueueTest, OrdersByPriorityAndDropsExpiredFrames) {
  for (const auto& [delay, expected] : std::vector<std::pair<Duration, std::vector<int>>>{
           {0ms, {3, 2, 1}}, {61ms, {3, 1}}, {101ms, {3}}, {2s, {}}}) {
    StreamQueue queue;
    queue.push_frame(StreamChannel::kRelay, FramePriority::kFile, Bytes{1}, kStart);
    queue.push_frame(StreamChannel::kRelay, FramePriority::kVoice, Bytes{2}, kStart);
    queue.push_frame(StreamChannel::kRelay, FramePriority::kControl, Bytes{3}, kStart);
    EXPECT_EQ(pop_first_bytes(queue, kStart + delay), expected);
    EXPECT_TRUE(queue.is_empty());
  }
}

TEST(StreamQueueTest, FileDataIsBoundedAndNeverDisplacesVoice) {
  StreamQueue queue;
  queue.push_frame(StreamChannel::kRelay, FramePriority::kVoice, Bytes{2}, kStart);
  for (int index = 0; index < 1000; ++index) {
    queue.push_frame(StreamChannel::kRelay, FramePriority::kFile, Bytes(1024, 1), kStart);
  }
  const std::vector<int> first_bytes = pop_first_bytes(queue, kStart);
  EXPECT_EQ(first_bytes.front(), 2);
  EXPECT_LE(first_bytes.size(), StreamQueue::kMaxByteCount / 1024 + 1);
}

TEST(StreamFrameTest, DistinguishesIncompleteFromMalformedInput) {
  Bytes frame = encode_stream_frame(StreamChannel::kRelay, Bytes{7, 8});
  EXPECT_THAT(frame, ElementsAre(1, 0, 2, 7, 8));
  for (std::size_t size = 0; size < frame.size(); ++size) {
    MutableByteView input(frame.data(), size);
    EXPECT_EQ(decode_stream_frame(input).error(), StreamDecodeError::kIncomplete);
    EXPECT_EQ(input.size(), size);
  }
  for (Bytes header : {Bytes{2, 0, 1}, Bytes{0, 0, 0}, Bytes{0, 0x05, 0xc1}}) {
    MutableByteView input(header);
    EXPECT_EQ(decode_stream_frame(input).error(), StreamDecodeError::kMalformed);
  }
}

}  // namespace
}  // namespace roamlink::test
