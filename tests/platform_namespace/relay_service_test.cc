#include <poll.h>

#include "local_pool_test.h"

namespace roamlink::test {
namespace {

using RelayServiceTest = NamespaceTest;

TEST_F(RelayServiceTest, ChallengesAnotherRelayFromItsBoundAddress) {
  const std::vector<ServerSpec> specs{
      {.name = "a", .host = "127.0.0.2", .addresses = {parse_address("127.0.0.2:7400")}},
      {.name = "b", .host = "127.0.0.1", .addresses = {parse_address("127.0.0.1:7500")}}};
  SystemRandom random;
  const FleetAuthority fleet = FleetAuthority::create(specs, random).value();
  const UdpSocket peer = UdpSocket::open({.address = parse_address("127.0.0.1:7501")}).value();
  const SocketAddress address = parse_address("127.0.0.2:7401");
  const auto relay = RelayService::start(fleet.get_server_identity({}), {{address}}).value();

  pollfd descriptor{.fd = peer.get_descriptor(), .events = POLLIN};
  ASSERT_EQ(poll(&descriptor, 1, static_cast<int>(kWaitTimeout / 1ms)), 1);
  ReceiveBatch batch(1);
  EXPECT_EQ(peer.receive_batch(batch).front().remote, address);
}

}  // namespace
}  // namespace roamlink::test
