#include <gmock/gmock.h>

#include "crypto/shared_packet_protection.h"
#include "endpoint/local_network.h"
#include "wire/datagram_type.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

constexpr std::uint8_t kSpeechByte = 0x5a;
constexpr std::size_t kFrameSize = 80;

/// The phones reach each other only through the pool.
class FanOutTest : public testing::Test {
 public:
  FanOutTest() {
    network.start_pool();
    network.run_for(3s);
    const std::array<std::string, 3> members{"bob", "carol", "dave"};
    call = alice.core->open_group_call(members, {}, network.now).value();
    network.run_for(5s);
  }

  /// Returns the bodies of the shared packets that reach bob.
  std::vector<Bytes> speak(int frame_count, std::size_t frame_size = kFrameSize) {
    network.history.clear();
    for (int index = 0; index < frame_count; ++index) {
      EXPECT_TRUE(alice.core->send_frame(call, Bytes(frame_size, kSpeechByte), {}, network.now));
      network.run_for(20ms);
    }
    network.run_for(200ms);
    std::vector<Bytes> bodies;
    for (const LocalNetwork::Transit& transit : network.history) {
      const std::optional<SharedPacket> packet = decode_shared_packet(transit.datagram.payload);
      if (packet && transit.receiver == &bob)
        bodies.emplace_back(packet->body.begin(), packet->body.end());
    }
    return bodies;
  }

  [[nodiscard]] std::ptrdiff_t count_unshared_media_packets() const {
    return std::ranges::count_if(network.history, [](const LocalNetwork::Transit& transit) {
      const Bytes& payload = transit.datagram.payload;
      const std::optional<PacketHeader> header = decode_packet_header(payload);
      return classify_datagram(payload.front()) == DatagramProtocol::kConnection && header &&
             header->has_media && !header->is_shared;
    });
  }

  /// Returns the one of `keys` that decrypts `body`.
  static std::optional<SenderKey> find_key(const std::vector<SymmetricKey>& keys,
                                           const Bytes& body) {
    for (const SymmetricKey& secret : keys) {
      const SenderKey key{body.front(), secret};
      Bytes copy = body;
      if (std::ranges::count(decrypt_body(key, copy), kSpeechByte) >= std::ptrdiff_t{kFrameSize})
        return key;
    }
    return std::nullopt;
  }

  /// Expects that no key that existed before `exclude_carol` decrypts what alice says after it.
  void expect_new_key(const std::function<void()>& exclude_carol) {
    const std::vector<Bytes> earlier_bodies = speak(10);
    const std::vector<SymmetricKey> earlier_keys = network.get_generated_keys();
    ASSERT_THAT(earlier_bodies, Not(IsEmpty()));
    ASSERT_TRUE(find_key(earlier_keys, earlier_bodies.back()));

    exclude_carol();
    bob.deliveries.clear();
    carol.deliveries.clear();
    const std::vector<Bytes> bodies = speak(50);

    EXPECT_EQ(bob.deliveries.size(), 50);
    EXPECT_THAT(carol.deliveries, IsEmpty());
    EXPECT_GE(bodies.size(), 20);
    for (const Bytes& body : bodies) EXPECT_FALSE(find_key(earlier_keys, body));
  }

  LocalNetwork network{{{LinkKind::kCellular, 15ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  Phone& carol = network.add_phone("carol");
  Phone& dave = network.add_phone("dave");
  CallId call{};
};

TEST_F(FanOutTest, ListenersGetTheSameCiphertextAndEveryFrame) {
  const std::vector<Bytes> bodies = speak(100);
  // A packet has at most three frames.
  EXPECT_GE(bodies.size(), 34);
  EXPECT_EQ(count_unshared_media_packets(), 0);
  for (const LocalNetwork::Transit& transit : network.history) {
    if (const std::optional<SharedPacket> packet = decode_shared_packet(transit.datagram.payload))
      EXPECT_THAT(bodies, Contains(Bytes(packet->body.begin(), packet->body.end())));
  }
  for (const Phone* listener : {&bob, &carol, &dave}) EXPECT_EQ(listener->deliveries.size(), 100);
}

TEST_F(FanOutTest, RemovedMemberDecryptsNoLaterFrame) {
  expect_new_key([&] { ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now)); });
}

TEST_F(FanOutTest, RevokedMemberDecryptsNoLaterFrame) {
  expect_new_key([&] {
    network.revoke_phone(carol);
    for (int step = 0; step < 10'000 && alice.core->get_pool_map().get_epoch() == 1; ++step)
      network.run_for(1ms);
    EXPECT_EQ(alice.core->list_members(call)->at(1).reason, CloseReason::kRevoked);
  });
}

TEST_F(FanOutTest, KeyChangeDoesNotGiveEachListenerItsOwnPackets) {
  network.segments[0].delay = 40ms;
  speak(200);
  ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now));
  bob.deliveries.clear();
  speak(20);
  EXPECT_EQ(bob.deliveries.size(), 20);
  EXPECT_EQ(count_unshared_media_packets(), 0);
}

TEST_F(FanOutTest, InvitationThatNeverConnectsReplacesNoKey) {
  ASSERT_TRUE(alice.core->add_member(call, "absent", network.now));
  const std::vector<Bytes> first_bodies = speak(5);
  network.run_for(15s);
  ASSERT_THAT(alice.core->list_members(call).value(),
              Contains(testing::Field(&MemberStatus::state, MemberState::kDisconnected)));
  EXPECT_EQ(speak(5).back().front(), first_bodies.back().front()) << "the epochs differ";
}

TEST_F(FanOutTest, SilentMemberReplacesItsKeyWithItsNextFrame) {
  network.segments[0].delay = 40ms;
  speak(200);
  network.run_for(1s);
  const std::vector<SymmetricKey> earlier_keys = network.get_generated_keys();
  ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now));
  network.run_for(1ms);
  EXPECT_EQ(network.get_generated_keys().size(), earlier_keys.size());

  bob.deliveries.clear();
  const std::vector<Bytes> bodies = speak(20);
  EXPECT_EQ(bob.deliveries.size(), 20);
  ASSERT_THAT(bodies, Not(IsEmpty()));
  for (const Bytes& body : bodies) EXPECT_FALSE(find_key(earlier_keys, body));
}

TEST_F(FanOutTest, SilentMembersSpreadTheirKeyReplacements) {
  constexpr std::size_t kRemainingMemberCount = 16;
  for (std::size_t index = 3; index < kRemainingMemberCount; ++index) {
    const std::string name = "member" + std::to_string(index);
    network.add_phone(name);
    network.run_for(1s);
    ASSERT_TRUE(alice.core->add_member(call, name, network.now));
  }
  network.run_for(10s);
  const auto count_keys = [this] { return network.get_generated_keys().size(); };
  const std::size_t expected_count = count_keys() + kRemainingMemberCount;
  ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now));
  for (int step = 0; step < 30; ++step) {
    const std::size_t previous_count = count_keys();
    network.run_for(100ms);
    EXPECT_LE(count_keys() - previous_count, kRemainingMemberCount / 3) << step;
  }
  EXPECT_EQ(count_keys(), expected_count);
  speak(20);
  EXPECT_EQ(count_keys(), expected_count);
  EXPECT_EQ(bob.deliveries.size(), 20);
}

TEST_F(FanOutTest, SilentMemberSendsItsNewKeyBeforeItsNextTalkspurt) {
  const auto measure_first_frame_bytes = [this] {
    network.run_for(1s);
    speak(1);
    std::size_t byte_count = 0;
    for (const LocalNetwork::Transit& transit : network.history) {
      if (transit.receiver == &bob) byte_count += transit.datagram.payload.size();
    }
    return byte_count;
  };
  speak(50);
  const std::size_t baseline_bytes = measure_first_frame_bytes();
  ASSERT_GT(baseline_bytes, kFrameSize);
  ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now));
  EXPECT_LT(measure_first_frame_bytes(), baseline_bytes + sizeof(SymmetricKey));
}

TEST_F(FanOutTest, ListenerThatMissesTheNewKeyLosesAtMost300Ms) {
  speak(50);
  ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now));
  bob.deliveries.clear();
  bob.can_receive = false;
  for (int index = 0; index < 50; ++index) {
    network.talk(alice, call, 1);
    bob.can_receive = true;
  }
  network.run_for(200ms);
  EXPECT_GE(bob.deliveries.size(), 35);
}

TEST_F(FanOutTest, FrameAfterSilenceArrivesAlthoughTheCallClosesAtOnce) {
  speak(50);
  network.run_for(1s);
  ASSERT_TRUE(alice.core->send_frame(call, Bytes(kFrameSize), {}, network.now));
  alice.core->close_call(call, network.now);
  network.run_for(1s);
  for (const Phone* listener : {&bob, &carol, &dave}) {
    EXPECT_EQ(listener->deliveries.size(), 51);
    EXPECT_EQ(listener->get_events<CallClosedEvent>().size(), 1);
  }
}

TEST_F(FanOutTest, MemberThatIsAddedWhileItsHangUpIsPendingIsInvitedAgain) {
  bob.core->close_call(bob.get_events<IncomingCallEvent>().at(0).call, network.now);
  network.run_for(60ms);
  ASSERT_TRUE(alice.core->add_member(call, "bob", network.now));
  network.run_for(3s);
  EXPECT_EQ(bob.get_events<IncomingCallEvent>().size(), 2);
  speak(50);
  EXPECT_EQ(bob.deliveries.size(), 50);
}

TEST_F(FanOutTest, ListenerCanHearAfterAShortUnmarkedTalkspurtThatFollowsAnOutage) {
  speak(50);
  bob.set_connectivity(false);
  speak(150);
  bob.set_connectivity(true);
  network.run_for(8s);
  bob.deliveries.clear();
  speak(40);
  network.run_for(1s);
  EXPECT_EQ(bob.deliveries.size(), 40);
  EXPECT_TRUE(alice.core->list_members(call)->at(0).can_hear);
}

TEST_F(FanOutTest, FailedInvitationsKeepTheKey) {
  Phone& erin = network.add_phone("erin");
  network.run_for(3s);
  erin.set_connectivity(false);
  ASSERT_TRUE(alice.core->add_member(call, "erin", network.now));
  // Only the first invitation carries the key.
  network.run_for(11s);
  const std::vector<Bytes> bodies = speak(1500);
  EXPECT_EQ(bodies.front().front(), bodies.back().front()) << "the epochs differ";
}

TEST_F(FanOutTest, LateMemberCountsFramesFromZeroAndDecryptsNoEarlierOne) {
  const std::vector<Bytes> earlier_bodies = speak(11);
  Phone& erin = network.add_phone("erin");
  network.run_for(3s);
  ASSERT_TRUE(alice.core->add_member(call, "erin", network.now));
  network.run_for(3s);
  const SenderKey key = find_key(network.get_generated_keys(), speak(20).at(0)).value();
  ASSERT_EQ(erin.deliveries.size(), 20);
  EXPECT_EQ(erin.deliveries.back().sequence, 19);
  EXPECT_EQ(bob.deliveries.back().sequence, 30);
  EXPECT_FALSE(find_key({key.secret}, earlier_bodies.back()));
}

TEST_F(FanOutTest, MemberWithTheSenderKeyCannotPassForTheSpeaker) {
  const SenderKey key = find_key(network.get_generated_keys(), speak(10).at(0)).value();
  bob.deliveries.clear();
  std::uint64_t replaced_count = 0;
  // As carol could with a dishonest relay, this puts a valid body with other speech in its place.
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    Bytes& payload = transit.datagram.payload;
    const std::optional<SharedPacket> packet = decode_shared_packet(payload);
    if (!packet || transit.receiver != &bob) return;
    const MutableByteView body = MutableByteView(payload)
                                     .first(payload.size() - packet->trailer.size())
                                     .last(packet->body.size());
    decrypt_body(key, body);
    std::ranges::fill(body.last(kFrameSize), 1);
    seal_body(key, static_cast<std::uint32_t>(1'000'000 + replaced_count++), body);
  };
  const auto count_rejections = [&] {
    return bob.core->get_status(network.now).dropped_datagrams.unauthenticated_count;
  };
  const std::uint64_t earlier_count = count_rejections();
  speak(10);
  EXPECT_GE(replaced_count, 5);
  EXPECT_EQ(count_rejections() - earlier_count, replaced_count);
  EXPECT_THAT(bob.deliveries, IsEmpty());
}

TEST_F(FanOutTest, RequestsOfALargeGroupFitTheMinimumMtu) {
  std::vector<Phone*> listeners{&bob, &carol, &dave};
  for (int index = 0; index < 20; ++index) {
    const std::string name = fmt::format("phone{}", index);
    listeners.push_back(&network.add_phone(name));
    ASSERT_TRUE(alice.core->add_member(call, name, network.now));
  }
  network.run_for(10s);
  network.segments[0].max_datagram_size = 576 - 48;
  EXPECT_GE(speak(200).size(), 90);
  for (const Phone* listener : listeners) EXPECT_EQ(listener->deliveries.size(), 200);
}

TEST_F(FanOutTest, RequestsWithLargeFramesFitTheMinimumMtu) {
  network.segments[0].max_datagram_size = 576 - 48;
  for (std::size_t frame_size = 200; frame_size <= 450; frame_size += 10) {
    bob.deliveries.clear();
    speak(50, frame_size);
    EXPECT_EQ(bob.deliveries.size(), 50) << frame_size;
  }
}

TEST_F(FanOutTest, SpeakerOnTwoGroupsSharesThePacketsOfEach) {
  const std::array<std::string, 3> members{"bob", "carol", "dave"};
  const CallId second_call = alice.core->open_group_call(members, {}, network.now).value();
  network.run_for(5s);
  network.history.clear();
  for (int index = 0; index < 100; ++index) {
    for (const CallId each : {call, second_call})
      ASSERT_TRUE(alice.core->send_frame(each, Bytes(kFrameSize), {}, network.now));
    network.run_for(20ms);
  }
  network.run_for(200ms);
  EXPECT_EQ(count_unshared_media_packets(), 0);
  for (const Phone* listener : {&bob, &carol, &dave}) EXPECT_EQ(listener->deliveries.size(), 200);
}

TEST_F(FanOutTest, MembersThatTalkAtOnceHearEachOther) {
  for (int index = 0; index < 100; ++index) {
    for (Phone* phone : {&bob, &carol}) {
      const CallId own_call = phone->get_events<IncomingCallEvent>().back().call;
      ASSERT_TRUE(phone->core->send_frame(own_call, Bytes(kMaxFrameSize), {}, network.now));
    }
    ASSERT_TRUE(alice.core->send_frame(call, Bytes(kFrameSize), {}, network.now));
    network.run_for(20ms);
  }
  network.run_for(200ms);
  EXPECT_EQ(dave.deliveries.size(), 300);
  EXPECT_EQ(alice.deliveries.size(), 200);
}

}  // namespace
}  // namespace roamlink::test
