#include "crypto/packet_protector.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/random.h"
#include "crypto/random_sources.h"

namespace roamlink {
namespace {

constexpr std::string_view kPayload = "payload";
constexpr Duration kInterval = PacketProtector::kKeyUpdateInterval;

class PacketProtectorTest : public testing::Test {
 protected:
  Bytes seal(PacketProtector& sender, PacketSpace space = PacketSpace::kRealtime) const {
    const std::size_t header_size = get_packet_header_size(space);
    Bytes packet(header_size + kPayload.size() + kAeadTagSize);
    std::ranges::copy(kPayload, &packet[header_size]);
    EXPECT_EQ(sender.seal_packet(space, true, packet, kPayload.size(), now).size(), packet.size());
    return packet;
  }

  // Returns the packet number.
  tl::expected<std::uint64_t, OpenError> open(PacketProtector& receiver, ByteView original) const {
    Bytes packet(original.begin(), original.end());
    const auto header = decode_packet_header(packet);
    if (!header) return tl::unexpected(OpenError::kMalformed);
    const auto opened = receiver.open_packet(*header, packet, now);
    if (!opened) {
      EXPECT_THAT(packet, testing::ElementsAreArray(original));
      return tl::unexpected(opened.error());
    }
    EXPECT_EQ(as_string_view(opened->payload), kPayload);
    return opened->packet_number;
  }

  SeededRandom random{1};
  TransportKeys keys = generate_random<TransportKeys>(random);
  PacketProtector alice{keys, ConnectionId{2}};
  PacketProtector bob{{keys.receive_key, keys.send_key}, ConnectionId{1}};
  TimePoint now{10s};
};

TEST_F(PacketProtectorTest, AcceptsEachPacketOnceInAnyOrder) {
  const Bytes first = seal(alice);
  const Bytes second = seal(alice);
  EXPECT_EQ(decode_packet_header(first)->connection_id, ConnectionId{2});
  EXPECT_EQ(open(bob, second), 1U);
  EXPECT_EQ(open(bob, first), 0U);
  EXPECT_EQ(open(bob, first), tl::unexpected(OpenError::kReplayed));
  now += 1h;
  EXPECT_EQ(open(bob, second), tl::unexpected(OpenError::kReplayed));
}

TEST_F(PacketProtectorTest, RejectsReplayOlderThanWindow) {
  const Bytes first = seal(alice);
  ASSERT_TRUE(open(bob, first));
  for (int count = 0; count < 70'000; ++count) {
    ASSERT_TRUE(open(bob, seal(alice)));
    ASSERT_FALSE(open(bob, first));
  }
}

TEST_F(PacketProtectorTest, RejectsCorruptTruncatedAndReflectedPackets) {
  const Bytes packet = seal(alice);
  for (std::size_t bit_index = 0; bit_index < packet.size() * 8; ++bit_index) {
    Bytes changed = packet;
    changed[bit_index / 8] ^= 1U << (bit_index % 8);
    EXPECT_FALSE(open(bob, changed));
    EXPECT_FALSE(open(bob, ByteView(packet).first(bit_index / 8)));
  }
  EXPECT_EQ(open(alice, packet), tl::unexpected(OpenError::kUnauthenticated));
  EXPECT_EQ(open(bob, packet), 0U);
}

TEST_F(PacketProtectorTest, SpacesHaveSeparateNumbersAndNonces) {
  std::set<std::string> ciphertexts;
  for (std::size_t index = 0; index < kPacketSpaceCount; ++index) {
    const auto space = static_cast<PacketSpace>(index);
    const Bytes packet = seal(alice, space);
    EXPECT_EQ(open(bob, packet), 0U);
    EXPECT_EQ(alice.get_next_packet_number(space), 1U);
    ciphertexts.emplace(packet.end() - kAeadTagSize - kPayload.size(), packet.end() - kAeadTagSize);
  }
  EXPECT_EQ(ciphertexts.size(), kPacketSpaceCount);
}

TEST_F(PacketProtectorTest, RecoversFromOutageLongerThanPacketNumberRange) {
  ASSERT_TRUE(open(bob, seal(alice)));
  for (int count = 0; count < 200'000; ++count) seal(alice);
  now += 36s;
  EXPECT_EQ(open(bob, seal(alice)), 200'001U);
}

TEST_F(PacketProtectorTest, OpensPacketOfPreviousGeneration) {
  const Bytes delayed = seal(alice);
  now += kInterval;
  const Bytes updated = seal(alice);
  EXPECT_TRUE(decode_packet_header(updated)->key_phase);
  EXPECT_EQ(open(bob, updated), 1U);
  EXPECT_EQ(open(bob, delayed), 0U);
  EXPECT_EQ(bob.get_send_generation(), 1U);
}

TEST_F(PacketProtectorTest, RecoversFromLossOfWholeGeneration) {
  seal(bob);
  now += kInterval;
  ASSERT_TRUE(open(alice, seal(bob)));
  for (int count = 0; count < 5; ++count, now += kInterval) seal(alice);
  EXPECT_EQ(alice.get_send_generation(), 2U);
  EXPECT_TRUE(open(bob, seal(alice)));
  EXPECT_TRUE(open(alice, seal(bob)));
}

TEST_F(PacketProtectorTest, OpensEveryDeliveredPacketUnderOutagesAndReordering) {
  struct Direction {
    PacketProtector& sender;
    PacketProtector& receiver;
    TimePoint outage_end;
    std::multimap<TimePoint, Bytes> in_flight;
  };
  std::array directions{Direction{alice, bob}, Direction{bob, alice}};
  for (const TimePoint end = now + 6h; now < end; now += 500ms) {
    for (auto& [sender, receiver, outage_end, in_flight] : directions) {
      if (now > outage_end && random() % 400 == 0) {
        outage_end = now + (random() % 2 == 0 ? 36s : generate_jitter(random, 3 * kInterval));
      }
      Bytes packet = seal(sender, static_cast<PacketSpace>(random() % 3));
      if (now >= outage_end)
        in_flight.emplace(now + generate_jitter(random, 5s), std::move(packet));
      while (!in_flight.empty() && in_flight.begin()->first <= now) {
        ASSERT_TRUE(open(receiver, in_flight.extract(in_flight.begin()).mapped()));
      }
    }
  }
  EXPECT_GT(alice.get_send_generation(), 60U);
}

}  // namespace
}  // namespace roamlink
