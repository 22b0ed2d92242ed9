#include "relay/send_queue.h"

#include <gmock/gmock.h>

#include <map>

#include "relay/hold_queue.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

constexpr TimePoint kStartTime{100s};

class SendQueueTest : public ::testing::Test {
 protected:
  /// The payload is the sender's serial and `label`.
  bool push_datagram(std::uint8_t serial, TrafficClass traffic_class, std::uint16_t port = 1,
                     std::uint8_t label = 0) {
    const Bytes payload{serial, label};
    return queue_.push_datagram(serial, {{address_.with_port(port)}, traffic_class, payload}, now_);
  }

  SendQueue queue_;
  SocketAddress address_ = parse_address("198.51.100.1:1");
  TimePoint now_ = kStartTime;
};

TEST_F(SendQueueTest, SendsVoiceBeforeEarlierFilesAndKeepsTheOrderOfAFlow) {
  push_datagram(1, TrafficClass::kFile, 1, 20);
  for (std::uint8_t label = 0; label < 20; ++label)
    push_datagram(1, TrafficClass::kVoice, 1, label);
  for (std::uint8_t label = 0; label <= 20; ++label) {
    EXPECT_EQ(queue_.pop_datagram(now_).value().payload[1], label);
  }
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(SendQueueTest, DropsMediaAndControlAtTheirMaximumAge) {
  push_datagram(1, TrafficClass::kVoice);
  push_datagram(1, TrafficClass::kFile);
  push_datagram(1, TrafficClass::kCheck);
  push_datagram(1, TrafficClass::kCheck);
  EXPECT_EQ(queue_.pop_datagram(now_ + 81ms).value().traffic_class, TrafficClass::kCheck);
  EXPECT_FALSE(queue_.pop_datagram(now_ + 301ms));
  EXPECT_EQ(queue_.get_expired_count(), 3);
}

TEST_F(SendQueueTest, FloodStarvesNeitherPhonesNorADispatcherNorFiles) {
  // The relay sends 100 datagrams per step. Offered: a flood of 1,000 to many destinations, 30 from
  // a dispatcher with thousands of peers, one from each of 10 phones, and one file datagram.
  constexpr std::uint8_t kFlooder = 100;
  constexpr std::uint8_t kDispatcher = 101;
  constexpr std::uint8_t kFileSender = 102;
  constexpr int kStepCount = 500;
  std::map<std::uint8_t, int> sent_counts;
  for (int step = 0; step < kStepCount; ++step, now_ += 1ms) {
    for (std::uint16_t port = 0; port < 1000; ++port)
      push_datagram(kFlooder, TrafficClass::kVoice, port);
    for (std::uint16_t port = 0; port < 30; ++port) {
      push_datagram(kDispatcher, TrafficClass::kVoice, step * 30 + port);
    }
    for (std::uint8_t phone = 0; phone < 10; ++phone) push_datagram(phone, TrafficClass::kVoice);
    push_datagram(kFileSender, TrafficClass::kFile);
    for (int count = 0; count < 100; ++count)
      ++sent_counts[queue_.pop_datagram(now_).value().payload[0]];
  }
  for (std::uint8_t phone = 0; phone < 10; ++phone) EXPECT_GE(sent_counts[phone], kStepCount - 4);
  EXPECT_GE(sent_counts[kDispatcher], 30 * kStepCount * 99 / 100);
  EXPECT_GE(sent_counts[kFileSender], kStepCount - 1);
}

TEST(HoldQueueTest, LimitsEachSenderAndDestinationUntilPacketsExpire) {
  HoldQueue queue;
  const Bytes packet{1};
  const auto count_accepted = [&](std::uint32_t serial, std::uint64_t id_step, TimePoint now) {
    std::size_t count = 0;
    for (std::uint64_t index = 0; index < 1000; ++index) {
      const BindingId id{serial * 10'000ULL + index * id_step};
      count += queue.hold_packet({TrafficClass::kCheck, id, serial, packet}, {}, now, now) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_accepted(1, 1, kStartTime), HoldQueue::kMaxPacketCountPerSender);
  EXPECT_EQ(count_accepted(2, 0, kStartTime), HoldQueue::kMaxPacketCountPerDestination);
  EXPECT_EQ(count_accepted(1, 1, kStartTime + 1s), HoldQueue::kMaxPacketCountPerSender);
}

}  // namespace
}  // namespace roamlink::test
