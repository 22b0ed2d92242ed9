#include <gtest/gtest.h>

#include "daemon/rtp_bridge.h"

namespace roamlink {
namespace {

TEST(RtpPortTest, ThePreviousCallSendsNothingOnceItsStreamsAreRevoked) {
  const SocketAddress loopback = SocketAddress::parse("127.0.0.1:9").value().with_port(0);
  const auto port = std::make_shared<RtpPort>(
      BridgeSocket::open({kRtpBridgeOption, loopback, loopback}).value(), 111);
  const std::vector<float> samples(kFrameSampleCount);
  for (int call_count = 0; call_count < 2; ++call_count) {
    const RtpPort::Streams streams = port->open_streams().value();
    ASSERT_TRUE(streams.sink->wait_for_block());
    EXPECT_TRUE(streams.sink->write_block(samples));
    port->revoke_streams();
    EXPECT_FALSE(streams.sink->write_block(samples));
  }
}

}  // namespace
}  // namespace roamlink
