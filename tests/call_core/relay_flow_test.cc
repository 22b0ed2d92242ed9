#include "call_core/internal/relay_flow.h"

#include <gtest/gtest.h>

namespace roamlink::call_core {
namespace {

constexpr TimePoint kStart{100s};
constexpr FlowId kFlowId{7};
constexpr RelayFlow::Packet kMedia{.is_complete = true, .has_media = true};
constexpr RelayFlow::Packet kRequest{
    .is_complete = true, .has_media = true, .requests_report = true};

FlowReport make_report(TimePoint send_time, std::uint8_t packet_count) {
  return {.echo = make_hop_time(send_time), .packet_count = packet_count, .flow = kFlowId};
}

TEST(RelayFlowTest, AcceptsEachEchoOnce) {
  RelayFlow flow(HopId{1});
  flow.record_packet(kRequest, kStart);
  flow.record_packet(kRequest, kStart + 40ms);
  EXPECT_FALSE(flow.handle_report(make_report(kStart + 20ms, 1), kStart + 50ms));
  EXPECT_EQ(flow.get_unanswered_time(), kStart);
  EXPECT_TRUE(flow.handle_report(make_report(kStart, 1), kStart + 50ms));
  EXPECT_EQ(flow.get_unanswered_time(), kStart + 40ms);
  EXPECT_FALSE(flow.handle_report(make_report(kStart, 1), kStart + 60ms));
}

TEST(RelayFlowTest, CountsLossAcrossTheWrapOfTheCount) {
  RelayFlow flow(HopId{1});
  flow.record_packet(kRequest, kStart);
  ASSERT_TRUE(flow.handle_report(make_report(kStart, 1), kStart + 1ms));
  for (int index = 1; index <= 300; ++index) flow.record_packet(kMedia, kStart + index * 1ms);
  const auto answer = flow.handle_report(make_report(kStart + 300ms, 296 % 256), kStart + 320ms);
  ASSERT_TRUE(answer);
  EXPECT_EQ(answer->sent_count, 300);
  EXPECT_EQ(answer->received_count, 295);
}

TEST(RelayFlowTest, ShortFormNeedsARecentReportForTheSameOptions) {
  RelayFlow flow(HopId{1});
  flow.record_packet(kRequest, kStart);
  EXPECT_FALSE(flow.find_id({}, kStart));
  ASSERT_TRUE(flow.handle_report(make_report(kStart, 1), kStart + 30ms));
  EXPECT_EQ(flow.find_id({}, kStart + 40ms), kFlowId);
  EXPECT_FALSE(flow.find_id({.is_copy = true}, kStart + 40ms));
  EXPECT_FALSE(flow.find_id({}, kStart + 1030ms));
  flow.record_packet({.options = {.is_copy = true}, .has_media = true}, kStart + 40ms);
  EXPECT_FALSE(flow.find_id({}, kStart + 60ms));
}

TEST(RelayFlowTest, UnansweredPacketsDoNotKeepTheFlowAtTheRelay) {
  RelayFlow flow(HopId{1});
  flow.record_packet(kRequest, kStart);
  ASSERT_TRUE(flow.handle_report(make_report(kStart, 1), kStart + 600ms));
  flow.record_packet(kRequest, kStart + 900ms);
  EXPECT_FALSE(flow.may_be_forgotten(kStart + 999ms));
  EXPECT_TRUE(flow.may_be_forgotten(kStart + 1s));
}

TEST(RelayFlowTest, HandoverCountsOnceItsPacketIsAnswered) {
  RelayFlow flow(HopId{1});
  flow.record_packet({.has_media = true, .requests_report = true}, kStart);
  flow.record_packet(kRequest, kStart + 20ms);
  ASSERT_TRUE(flow.handle_report(make_report(kStart, 1), kStart + 30ms));
  EXPECT_EQ(flow.get_handover_time(), kDistantPast);
  ASSERT_TRUE(flow.handle_report(make_report(kStart + 20ms, 2), kStart + 50ms));
  EXPECT_EQ(flow.get_handover_time(), kStart + 20ms);
}

}  // namespace
}  // namespace roamlink::call_core
