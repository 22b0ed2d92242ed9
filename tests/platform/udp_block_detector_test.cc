#include "platform/traversal/udp_block_detector.h"

#include <gtest/gtest.h>

namespace roamlink::test {
namespace {

class UdpBlockDetectorTest : public testing::Test {
 protected:
  void request_bindings(std::initializer_list<int> servers) {
    for (const int server : servers) detector_.record_bind_request(ServerId(server), false, now_);
  }

  UdpBlockDetector detector_;
  TimePoint now_{1h};
};

TEST_F(UdpBlockDetectorTest, NewLinkIsBlockedIfItsFirstRequestTimesOut) {
  EXPECT_EQ(detector_.get_blocked_time(), kNever);
  detector_.record_registry_request(now_);
  EXPECT_EQ(detector_.get_blocked_time(), now_ + UdpBlockDetector::kMinTimeout);
  detector_.record_response(now_ + 1s);
  EXPECT_EQ(detector_.get_blocked_time(), kNever);
}

TEST_F(UdpBlockDetectorTest, DeadServerAndSilentRegistryDoNotBlockWorkingLink) {
  detector_.record_response(now_);
  request_bindings({1, 1, 1, 1, 1});
  detector_.record_registry_request(now_);
  EXPECT_EQ(detector_.get_blocked_time(), kNever);
  now_ += 5s;
  request_bindings({2});
  EXPECT_EQ(detector_.get_blocked_time(), now_ + UdpBlockDetector::kMinTimeout);
}

TEST_F(UdpBlockDetectorTest, TimeoutGrowsWithRoundTripButNotWithOutage) {
  for (const auto& [delay, timeout] :
       {std::pair<Duration, Duration>{600ms, 1200ms}, {30s, UdpBlockDetector::kMinTimeout}}) {
    request_bindings({1, 2});
    detector_.record_response(now_ += delay);
    request_bindings({1, 2, 1, 2});
    EXPECT_EQ(detector_.get_blocked_time(), now_ + timeout);
  }
}

}  // namespace
}  // namespace roamlink::test
