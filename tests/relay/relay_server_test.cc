#include "relay/relay_server.h"

#include <gmock/gmock.h>

#include "base/time_util.h"
#include "crypto/pool_key.h"
#include "crypto/random_sources.h"
#include "crypto/relay_authentication.h"
#include "support/test_fleet.h"
#include "test_packets.h"

namespace roamlink::test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

struct SentDatagram {
  RelayRoute route;
  Bytes payload;
};

/// Returns the message in `datagram`, whose views point into it. Throws if it has another type.
template <typename Message>
Message decode_as(const SentDatagram& datagram) {
  return std::get<Message>(decode_relay_message(datagram.payload).value());
}

class RelayServerTest : public ::testing::Test {
 protected:
  struct Member {
    DeviceIdentity identity;
    PoolKeys keys;
    SocketAddress address;
    BindRequest request;
  };

  Member create_member(std::string_view name, std::string_view address) {
    const DeviceIdentity identity = fleet_.issue_device(name, random_);
    const std::uint32_t serial = identity.certificate.serial;
    return {identity,
            derive_pool_keys(identity_.pool_secret, serial, identity.device_id),
            parse_address(address),
            {.binding = make_binding_id(identity.device_id, random_()),
             .serial = serial,
             .device = identity.device_id}};
  }

  static Bytes seal_message(const RelayMessage& message, const SymmetricKey& key) {
    DatagramBuffer buffer;
    const ByteView datagram = seal_relay_message(message, key, buffer);
    return {datagram.begin(), datagram.end()};
  }

  std::vector<SentDatagram> exchange_datagram(const SocketAddress& source, ByteView datagram) {
    relay_.handle_datagram({source, local_address_}, datagram, now_);
    std::vector<SentDatagram> sent;
    while (const auto output = relay_.poll_datagram(now_)) {
      sent.push_back({output->route, Bytes(output->payload.begin(), output->payload.end())});
    }
    return sent;
  }

  /// Sends the member's next bind request and keeps the cookie of the response.
  std::vector<SentDatagram> send_bind_request(Member& member) {
    ++member.request.sequence;
    auto sent =
        exchange_datagram(member.address, seal_message(member.request, member.keys.binding_key));
    if (!sent.empty()) member.request.cookie = decode_as<BindResponse>(sent.front()).cookie;
    return sent;
  }

  void bind_member(Member& member) {
    send_bind_request(member);
    ASSERT_NE(decode_as<BindResponse>(send_bind_request(member).at(0)).status,
              BindStatus::kChallenge);
  }

  std::vector<SentDatagram> forward_packet(std::variant<BindingId, DeviceId> destination,
                                           const Bytes& packet) {
    const ForwardRequest request{packet == media_ ? TrafficClass::kVoice : TrafficClass::kCheck,
                                 destination, alice_.request.serial, packet};
    return exchange_datagram(alice_.address, seal_message(request, alice_.keys.forwarding_key));
  }

  /// Returns the addresses to which the relay sends `packet`.
  std::vector<SocketAddress> get_recipients(std::variant<BindingId, DeviceId> destination,
                                            const Bytes& packet) {
    std::vector<SocketAddress> recipients;
    for (const SentDatagram& sent : forward_packet(destination, packet)) {
      if (sent.payload == packet) recipients.push_back(sent.route.remote);
    }
    return recipients;
  }

  void revoke_member(const Member& member) {
    ASSERT_TRUE(fleet_.revoke_serials({{member.request.serial}}));
    relay_.set_pool_map(fleet_.get_pool_map(), now_);
  }

  SeededRandom random_{1};
  FleetAuthority fleet_ = create_test_fleet(random_);
  ServerIdentity identity_ = fleet_.get_server_identity(ServerId{0});
  RelayServer relay_{identity_, random_};
  SocketAddress local_address_ = parse_address("192.0.2.1:7401");
  TimePoint now_{1000s};
  Member alice_ = create_member("alice", "198.51.100.1:1000");
  Member bob_ = create_member("bob", "198.51.100.2:2000");
  Bytes media_ = make_packet(/*has_media=*/true);
  Bytes check_ = make_packet(/*has_media=*/false);
};

TEST_F(RelayServerTest, RefusesRenewalOfBindingUnderAnotherDeviceId) {
  bind_member(alice_);
  const Bytes certificate = encode_certificate(alice_.identity.certificate);
  alice_.request.certificate = certificate;
  alice_.request.device = bob_.identity.device_id;
  alice_.keys =
      derive_pool_keys(identity_.pool_secret, alice_.request.serial, alice_.request.device);
  EXPECT_THAT(send_bind_request(alice_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().unauthenticated_count, 1);
}

TEST_F(RelayServerTest, ForwardsThePacketAloneFromTheAddressThatTheDeviceBoundTo) {
  const SocketAddress bound_local_address = local_address_;
  bind_member(bob_);
  local_address_ = parse_address("203.0.113.1:7401");

  const auto sent = forward_packet(bob_.request.binding, media_);
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(sent[0].payload, media_);
  EXPECT_EQ(sent[0].route, (RelayRoute{bob_.address, bound_local_address}));
}

TEST_F(RelayServerTest, HoldsChecksUntilTheAddressIsProven) {
  send_bind_request(bob_);
  EXPECT_THAT(forward_packet(bob_.request.binding, check_), IsEmpty());
  EXPECT_THAT(forward_packet(bob_.request.device, check_), IsEmpty());
  now_ += 100ms;

  std::size_t released_count = 0;
  for (const auto& sent : send_bind_request(bob_)) released_count += sent.payload == check_ ? 1 : 0;
  EXPECT_EQ(released_count, 2);
  EXPECT_THAT(send_bind_request(bob_), SizeIs(1));
}

TEST_F(RelayServerTest, DropsHeldPacketsAfterTheHoldTime) {
  send_bind_request(bob_);
  forward_packet(bob_.request.binding, check_);
  now_ += 251ms;
  EXPECT_THAT(send_bind_request(bob_), SizeIs(1));
  EXPECT_EQ(relay_.get_stats().undeliverable_count, 1);
}

TEST_F(RelayServerTest, RefusesACookieFromAnotherAddressOrOfAnotherDeviceOrExpired) {
  send_bind_request(bob_);
  Member moved = bob_;
  moved.address = parse_address("198.51.100.9:2000");
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(moved).at(0)).status, BindStatus::kChallenge);
  alice_.address = bob_.address;
  alice_.request.cookie = bob_.request.cookie;
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(alice_).at(0)).status,
            BindStatus::kChallenge);
  now_ += 61s;
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(bob_).at(0)).status, BindStatus::kChallenge);
  EXPECT_EQ(relay_.get_stats().binding_count, 0);
}

TEST_F(RelayServerTest, StopsMediaWithinFiveSecondsOfTheLastProofAndAsksForAnother) {
  bind_member(bob_);
  now_ += 4600ms;
  EXPECT_THAT(get_recipients(bob_.request.binding, media_), ElementsAre(bob_.address));
  now_ += 200ms;
  const auto sent = forward_packet(bob_.request.binding, media_);
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(decode_as<ProofRequest>(sent[0]).binding, bob_.request.binding);

  now_ += 50ms;
  EXPECT_EQ(send_bind_request(bob_).back().payload, media_);
}

TEST_F(RelayServerTest, ProofThatWaitedThroughAPauseCountsFromItsArrival) {
  bind_member(bob_);
  ++bob_.request.sequence;
  now_ += 8s;
  relay_.handle_datagram({bob_.address, local_address_},
                         seal_message(bob_.request, bob_.keys.binding_key), now_, 4s);
  now_ += 600ms;
  EXPECT_THAT(get_recipients(bob_.request.binding, media_), ElementsAre(bob_.address));
  now_ += 200ms;
  EXPECT_THAT(get_recipients(bob_.request.binding, media_), IsEmpty());
}

TEST_F(RelayServerTest, KeepsAnIdleDeviceReachableForHandshakesUntilItsBindingExpires) {
  bind_member(bob_);
  now_ += 50s;
  relay_.advance(now_);
  EXPECT_THAT(get_recipients(bob_.request.device, check_), ElementsAre(bob_.address));
  now_ += 11s;
  relay_.advance(now_);
  EXPECT_THAT(get_recipients(bob_.request.device, check_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().device_count, 0);
  EXPECT_EQ(relay_.get_next_timeout(), kNever);
}

TEST_F(RelayServerTest, ReplayedProofDoesNotExtendTheMediaLease) {
  send_bind_request(bob_);
  ++bob_.request.sequence;
  const Bytes proof = seal_message(bob_.request, bob_.keys.binding_key);
  exchange_datagram(bob_.address, proof);
  now_ += 4s;
  EXPECT_THAT(exchange_datagram(bob_.address, proof), IsEmpty());
  now_ += 1s;
  EXPECT_THAT(get_recipients(bob_.request.binding, media_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().replayed_count, 1);
}

TEST_F(RelayServerTest, NeverMovesAnIdAndStopsMediaWhenTheDeviceHasMoved) {
  bind_member(bob_);
  bob_.address = parse_address("198.51.100.2:2001");
  for (int count = 0; count < 2; ++count) {
    const auto response = decode_as<BindResponse>(send_bind_request(bob_).at(0));
    EXPECT_EQ(response.status, BindStatus::kChallenge);
    EXPECT_EQ(response.observed_address, bob_.address);
  }
  EXPECT_THAT(get_recipients(bob_.request.binding, media_), IsEmpty());
}

TEST_F(RelayServerTest, NewBindingReplacesThatOfTheSameLinkAndADelayedProofDoesNotUndoIt) {
  bind_member(bob_);
  Member earlier = bob_;
  now_ += 1s;
  bob_.address = parse_address("198.51.100.7:7000");
  bob_.request.binding = make_binding_id(bob_.request.device, random_());
  bind_member(bob_);
  send_bind_request(earlier);

  EXPECT_THAT(get_recipients(bob_.request.device, check_), ElementsAre(bob_.address));
  const auto sent = forward_packet(earlier.request.binding, media_);
  EXPECT_EQ(decode_as<UnknownBinding>(sent.at(0)).binding, earlier.request.binding);
}

TEST_F(RelayServerTest, CopiesToEveryLinkOfADeviceButNeverMedia) {
  bind_member(bob_);
  Member other_link = bob_;
  other_link.address = parse_address("203.0.113.5:5000");
  other_link.request.link = LinkId{1};
  other_link.request.binding = make_binding_id(bob_.request.device, random_());
  bind_member(other_link);

  EXPECT_THAT(get_recipients(bob_.request.device, check_),
              ElementsAre(bob_.address, other_link.address));
  EXPECT_THAT(forward_packet(bob_.request.device, media_), IsEmpty());
}

TEST_F(RelayServerTest, MemberCannotBindAsAnotherDeviceOrTakeItsBinding) {
  bind_member(bob_);
  Member impostor = alice_;
  impostor.request.device = bob_.request.device;
  EXPECT_THAT(send_bind_request(impostor), IsEmpty());
  alice_.request.binding = bob_.request.binding;
  alice_.request.sequence = 100;
  EXPECT_THAT(send_bind_request(alice_), IsEmpty());
  EXPECT_THAT(get_recipients(bob_.request.binding, media_), ElementsAre(bob_.address));
}

TEST_F(RelayServerTest, RevocationEndsForwardingFromAndToTheDevice) {
  bind_member(alice_);
  bind_member(bob_);
  ASSERT_THAT(get_recipients(bob_.request.binding, media_), SizeIs(1));
  revoke_member(alice_);
  EXPECT_THAT(forward_packet(bob_.request.binding, media_), IsEmpty());
  EXPECT_THAT(send_bind_request(alice_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().binding_count, 1);
}

TEST_F(RelayServerTest, ReplacementPhoneDisplacesTheBindingsAndCertificateOfTheOldOne) {
  const Bytes old_certificate = encode_certificate(bob_.identity.certificate);
  bob_.request.certificate = old_certificate;
  bind_member(bob_);
  Member replacement = create_member("bob", "203.0.113.5:5000");
  replacement.request.link = LinkId{3};
  send_bind_request(replacement);
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(replacement).at(0)).status,
            BindStatus::kProvenWithoutCertificate);
  now_ += 1s;
  send_bind_request(bob_);
  send_bind_request(bob_);
  EXPECT_THAT(get_recipients(bob_.request.device, check_), ElementsAre(replacement.address));
}

TEST_F(RelayServerTest, NeverAnswersAnUnprovenAddressWithMoreBytesThanItSent) {
  const Bytes certificate = encode_certificate(bob_.identity.certificate);
  bob_.request.certificate = certificate;
  bind_member(bob_);
  const auto request_certificate = [&](std::size_t padding_size) {
    const CertificateRequest request{bob_.request.device, alice_.request.serial, padding_size};
    return exchange_datagram(alice_.address, seal_message(request, alice_.keys.forwarding_key));
  };
  EXPECT_THAT(request_certificate(certificate.size() - 13), IsEmpty());
  const auto sent = request_certificate(certificate.size() - 12);
  EXPECT_TRUE(
      std::ranges::equal(decode_as<CertificateResponse>(sent.at(0)).certificate, certificate));

  alice_.address = parse_address("[2001:db8::1]:1000");
  EXPECT_THAT(send_bind_request(alice_), IsEmpty());
  alice_.request.padding_size = 8;
  EXPECT_THAT(send_bind_request(alice_), SizeIs(1));
}

TEST_F(RelayServerTest, DropsAndCountsEveryTruncatedOrAlteredRequest) {
  bind_member(bob_);
  ++bob_.request.sequence;
  const ForwardRequest forward{TrafficClass::kVoice, bob_.request.binding, alice_.request.serial,
                               media_};
  std::uint64_t invalid_count = 0;
  for (const Bytes& valid : {seal_message(forward, alice_.keys.forwarding_key),
                             seal_message(bob_.request, bob_.keys.binding_key)}) {
    for (std::size_t index = 0; index < valid.size(); ++index) {
      Bytes altered = valid;
      altered[index] ^= 1U << (random_() % 8);
      EXPECT_THAT(exchange_datagram(bob_.address, altered), IsEmpty()) << index;
      EXPECT_THAT(exchange_datagram(bob_.address, ByteView(valid).first(index)), IsEmpty())
          << index;
      invalid_count += 2;
    }
    EXPECT_THAT(exchange_datagram(bob_.address, valid), SizeIs(1));
  }
  const RelayStats stats = relay_.get_stats();
  EXPECT_EQ(stats.malformed_count + stats.unauthenticated_count, invalid_count);
}

}  // namespace
}  // namespace roamlink::test
