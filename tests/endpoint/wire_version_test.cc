#include <gmock/gmock.h>

#include "crypto/noise.h"
#include "directory/directory_client.h"
#include "directory/directory_context.h"
#include "endpoint/handshake_keys.h"
#include "local_network.h"

namespace roamlink::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr VersionRange kLaterVersions{7, 8};

/// The test answers for bob, as a later release would.
class WireVersionTest : public testing::Test {
 protected:
  /// Returns the first datagram of type `Message` that was delivered to bob.
  template <typename Message>
  Message find_message() {
    for (const LocalNetwork::Transit& transit : network_.history) {
      const auto decoded = decode_peer_datagram(transit.datagram.payload);
      if (transit.receiver == &bob_ && decoded && std::holds_alternative<Message>(*decoded))
        return std::get<Message>(*decoded);
    }
    throw std::runtime_error("bob received no such message");
  }

  void send_to_alice(const PeerDatagram& message) {
    const auto transit =
        std::ranges::find(network_.history, &alice_, &LocalNetwork::Transit::receiver);
    Bytes datagram = encode_peer_datagram(message);
    alice_.core->handle_datagram(transit->datagram.route, datagram, network_.now);
  }

  /// Lets alice call bob, and answers her initiation with `answer`.
  void answer_call(const HandshakePayload& answer) {
    ASSERT_TRUE(alice_.core->open_call("bob", {}, network_.now));
    const auto is_initiation = [](const LocalNetwork::Transit& transit) {
      return transit.datagram.payload.front() == 0x40;
    };
    for (int count = 0; count < 2000 && std::ranges::none_of(network_.history, is_initiation);
         ++count)
      network_.run_for(1ms);
    const auto noise =
        NoiseResponder::read_initiation(bob_.identity->get_key_pair(), kPeerPrologue,
                                        find_message<HandshakeInitiation>().noise_message);
    const HandshakePayload payload = decode_handshake_payload(noise.value().get_payload()).value();
    EXPECT_EQ(payload.versions, kSupportedVersions);
    EXPECT_EQ(payload.features, kSupportedFeatures);
    const Bytes response =
        noise->write_response(encode_handshake_payload(answer), random_).response;
    send_to_alice(HandshakeResponse{payload.connection_id, response});
    network_.run_for(1ms);
  }

  /// Sends `payload` in bob's name, and returns alice's answer.
  HandshakePayload initiate_handshake(HandshakePayload payload) {
    network_.run_for(2s);
    payload.connection_id = ConnectionId{5};
    payload.certificate = encode_certificate(bob_.identity->certificate);
    const auto noise = NoiseInitiator::start_handshake(
        bob_.identity->get_key_pair(), alice_.identity->certificate.public_key, kPeerPrologue,
        encode_handshake_payload(payload), random_);
    const ByteView message = noise.value().get_initiation();
    send_to_alice(
        HandshakeInitiation{HandshakeKeys(bob_.identity).compute_fleet_tag(message), message});
    network_.run_for(100ms);
    const auto completion = noise->read_response(find_message<HandshakeResponse>().noise_message);
    return decode_handshake_payload(completion.value().payload).value();
  }

  void expect_mismatch(const std::string& detail) {
    EXPECT_THAT(std::string(alice_.core->get_peer_version_error()),
                AllOf(HasSubstr("device 'bob'"), HasSubstr(detail)));
  }

  SeededRandom random_{3};
  LocalNetwork network_;
  Phone& alice_ = network_.add_phone("alice");
  Phone& bob_ = network_.add_phone("bob");
};

TEST_F(WireVersionTest, CallerNamesTheCalleeAndClosesTheCall) {
  answer_call({kLaterVersions});
  expect_mismatch("versions 7 to 8");
  EXPECT_EQ(alice_.get_events<CallClosedEvent>().at(0).reason, CloseReason::kUnsupportedVersion);

  ASSERT_TRUE(alice_.core->open_call("bob", {}, network_.now));
  network_.run_for(3s);
  EXPECT_EQ(alice_.core->get_peer_version_error(), "");
}

TEST_F(WireVersionTest, CalleeNamesTheCallerAndAnswersWithItsRange) {
  EXPECT_EQ(initiate_handshake({kLaterVersions}).versions, kSupportedVersions);
  expect_mismatch("versions 7 to 8");
}

TEST_F(WireVersionTest, CallerNamesACalleeWithIncompatibleFeatures) {
  const std::uint64_t features = kSupportedFeatures ^ kHopFeature;
  answer_call({.features = features});
  expect_mismatch(fmt::format("has wire features {:#x}", features));
  EXPECT_EQ(alice_.get_events<CallClosedEvent>().at(0).reason, CloseReason::kUnsupportedVersion);
}

TEST_F(WireVersionTest, CalleeNamesACallerWithIncompatibleFeaturesAndAnswersWithItsOwn) {
  const std::uint64_t features = kSupportedFeatures ^ kHopFeature;
  EXPECT_EQ(initiate_handshake({.features = features}).features, kSupportedFeatures);
  expect_mismatch(fmt::format("has wire features {:#x}", features));
}

TEST_F(WireVersionTest, OptionalAndUnknownFeaturesAreNoMismatch) {
  const std::uint64_t features = kSupportedFeatures ^ ~kHopFeature;
  EXPECT_EQ(initiate_handshake({.features = features}).features, kSupportedFeatures);
  EXPECT_EQ(alice_.core->get_peer_version_error(), "");
}

class OutdatedNeighborTest : public WireVersionTest,
                             public testing::WithParamInterface<std::uint8_t> {};

TEST_P(OutdatedNeighborTest, IsNamedWithoutServers) {
  bob_.core->remove_link(LinkId{0}, network_.now);
  DropCounters drops;
  MemoryStateCache cache;
  DirectoryContext context(bob_.identity, bob_.sink, random_, cache, drops,
                           [&]() -> const PoolMap& { return *bob_.identity->pool_map; });
  network_.modify_transit = [&](LocalNetwork::Transit& transit) {
    const std::optional<LocalMessage> message =
        context.open_local_message(transit.datagram.payload);
    if (transit.receiver != &bob_ || !message) return;
    const auto& beacon = std::get<Beacon>(*message);
    if (beacon.kind != BeaconKind::kQuery || (GetParam() == 1) != (beacon.wire_version == 1))
      return;
    context.send_local_message(
        transit.datagram.route,
        Beacon{.certificate = context.get_encoded_certificate(), .wire_version = GetParam()});
  };
  ASSERT_TRUE(alice_.core->open_call("bob", {}, network_.now));
  network_.run_for(11s);
  EXPECT_EQ(alice_.get_events<CallClosedEvent>().at(0).reason, CloseReason::kUnsupportedVersion);
  EXPECT_THAT(std::string(alice_.core->get_peer_version_error()),
              HasSubstr(fmt::format("versions {0} to {0}", GetParam())));

  bob_.set_connectivity(false);
  ASSERT_TRUE(alice_.core->open_call("bob", {}, network_.now));
  network_.run_for(11s);
  EXPECT_EQ(alice_.get_events<CallClosedEvent>().at(1).reason, CloseReason::kPeerUnreachable);
}

INSTANTIATE_TEST_SUITE_P(Versions, OutdatedNeighborTest, testing::Values(1, 2));

TEST_F(WireVersionTest, NeighborWithBeaconsOfVersion3GetsAHandshakeWithoutServers) {
  DropCounters drops;
  MemoryStateCache cache;
  RecordingSink sink;
  DirectoryContext context(bob_.identity, sink, random_, cache, drops,
                           [&]() -> const PoolMap& { return *bob_.identity->pool_map; });
  network_.modify_transit = [&](LocalNetwork::Transit& transit) {
    const std::optional<LocalMessage> message =
        context.open_local_message(transit.datagram.payload);
    if (!message) return;
    Beacon beacon = std::get<Beacon>(*message);
    beacon.wire_version = 3;
    context.send_local_message(transit.datagram.route, beacon);
    const Bytes payload = sink.take_datagrams().at(0).payload;
    // Version 3 has the same fields.
    EXPECT_EQ(payload.size(), transit.datagram.payload.size());
    transit.datagram.payload = payload;
  };
  network_.run_for(3s);
  ASSERT_TRUE(alice_.core->open_call("bob", {}, network_.now));
  network_.run_for(1s);
  EXPECT_NO_THROW(find_message<HandshakeInitiation>());
}

TEST_F(WireVersionTest, CalleeThatRegisteredWithVersion1IsNamed) {
  // Only a directory client runs for bob. Like version 1, it answers no initiation.
  bob_.core->remove_link(LinkId{0}, network_.now);
  network_.start_pool();
  DropCounters drops;
  const InjectedDefects defects;
  DirectoryClient client(bob_.identity, bob_.sink, random_, bob_.cache, defects, drops,
                         network_.now);
  client.add_link(LinkId{0}, {"link0", LinkKind::kWifi, {parse_address("10.0.0.2:4000")}},
                  network_.now);
  client.publish_record(Bytes{1, 1}, /*has_path=*/true, network_.now);
  network_.modify_transit = [&](LocalNetwork::Transit& transit) {
    if (transit.receiver == &bob_)
      client.handle_datagram(transit.datagram.route, transit.datagram.payload, network_.now);
  };
  for (int step = 0; step < 300; ++step) {
    client.advance(network_.now);
    network_.run_for(10ms);
  }
  ASSERT_TRUE(alice_.core->open_call("bob", {}, network_.now));
  network_.run_for(11s);

  EXPECT_EQ(alice_.get_events<CallClosedEvent>().at(0).reason, CloseReason::kUnsupportedVersion);
  EXPECT_THAT(std::string(alice_.core->get_peer_version_error()),
              AllOf(HasSubstr("device 'bob'"), HasSubstr("versions 1 to 1")));
}

}  // namespace
}  // namespace roamlink::test
