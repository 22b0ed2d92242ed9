#include "directory/beacon_client.h"

#include <gmock/gmock.h>

#include <deque>

#include "crypto/random_sources.h"
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr LinkId kLink{1};

struct Phone {
  Phone(FleetAuthority& fleet, std::size_t index, RandomSource& random)
      : address(parse_address(fmt::format("10.0.{}.{}:4000", index / 200, index % 200 + 1))),
        context(std::make_shared<DeviceIdentity>(
                    fleet.issue_device(fmt::format("phone{}", index), random)),
                sink, random, cache, drops,
                [&fleet]() -> const PoolMap& { return *fleet.get_pool_map(); }) {}

  std::vector<directory_event::CertificateFound> take_events() {
    std::vector<directory_event::CertificateFound> events;
    while (auto event = context.poll_event()) {
      events.push_back(std::get<directory_event::CertificateFound>(*event));
    }
    return events;
  }

  void handle_datagram(const Route& route, ByteView datagram, TimePoint now) {
    if (const auto message = context.open_local_message(datagram)) {
      beacons.handle_beacon(route, std::get<Beacon>(*message), now);
    }
  }

  SocketAddress address;
  RecordingSink sink;
  DropCounters drops;
  MemoryStateCache cache;
  DirectoryContext context;
  BeaconClient beacons{context};
};

/// Phones on one link with no delay.
class BeaconClientTest : public ::testing::Test {
 protected:
  Phone& add_phone(FleetAuthority& fleet, LinkKind kind = LinkKind::kWifi) {
    Phone& phone = phones_.emplace_back(fleet, phones_.size(), random_);
    phone.beacons.add_link(kLink, {.kind = kind, .addresses = {phone.address}}, now_);
    return phone;
  }

  void deliver_datagrams(Phone& sender) {
    for (const RecordedDatagram& datagram : sender.sink.take_datagrams()) {
      const bool is_multicast = datagram.route.remote == get_beacon_group(AddressFamily::kIpv4);
      multicast_count_ += is_multicast ? 1 : 0;
      for (Phone& phone : phones_) {
        if (is_multicast || phone.address == datagram.route.remote) {
          phone.handle_datagram({kLink, sender.address}, datagram.payload, now_);
        }
      }
    }
  }

  SeededRandom random_{3};
  FleetAuthority fleet_ = create_test_fleet(random_);
  TimePoint now_{10s};
  std::deque<Phone> phones_;
  std::size_t multicast_count_ = 0;
};

TEST_F(BeaconClientTest, AnnouncesANewAddressToOthersButNotOnCellular) {
  Phone& alice = add_phone(fleet_);
  Phone& bob = add_phone(fleet_);
  EXPECT_EQ(add_phone(fleet_, LinkKind::kCellular).beacons.get_next_timeout(), kNever);
  alice.beacons.advance(alice.beacons.get_next_timeout());
  deliver_datagrams(alice);

  const auto events = bob.take_events();
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].certificate.name, "phone0");
  EXPECT_EQ(events[0].local_route, (Route{kLink, alice.address}));
  EXPECT_THAT(alice.take_events(), IsEmpty());
}

TEST_F(BeaconClientTest, OnlyTheQueriedPhoneAnswersAndByUnicast) {
  Phone& alice = add_phone(fleet_);
  Phone& bob = add_phone(fleet_);
  Phone& carol = add_phone(fleet_);
  alice.beacons.send_query(compute_device_id("phone1"), now_);
  deliver_datagrams(alice);
  EXPECT_THAT(carol.sink.get_datagrams(), IsEmpty());
  deliver_datagrams(bob);

  EXPECT_EQ(alice.take_events().at(0).certificate.name, "phone1");
  EXPECT_THAT(carol.take_events(), IsEmpty());
  EXPECT_EQ(multicast_count_, 1);
}

TEST_F(BeaconClientTest, IgnoresAnotherFleetARevokedPhoneAndDamagedBeacons) {
  FleetAuthority other_fleet = create_test_fleet(random_);
  Phone& alice = add_phone(fleet_);
  Phone& stranger = add_phone(other_fleet);
  Phone& bob = add_phone(fleet_);
  bob.beacons.send_query(compute_device_id("phone0"), now_);
  const Bytes query = bob.sink.get_datagrams().at(0).payload;
  deliver_datagrams(bob);
  ASSERT_THAT(alice.take_events(), SizeIs(1));
  alice.sink.take_datagrams();

  for (std::size_t index = 0; index < query.size(); ++index) {
    Bytes altered = query;
    altered[index] ^= 1;
    alice.handle_datagram({kLink, bob.address}, altered, now_);
    alice.handle_datagram({kLink, bob.address}, ByteView(query).first(index), now_);
  }
  ASSERT_TRUE(fleet_.revoke_serials({{bob.context.get_identity().certificate.serial}}));
  for (Phone* sender : {&stranger, &bob}) {
    sender->beacons.send_query(compute_device_id("phone0"), now_);
    deliver_datagrams(*sender);
  }
  EXPECT_THAT(alice.take_events(), IsEmpty());
  EXPECT_THAT(alice.sink.get_datagrams(), IsEmpty());
  EXPECT_EQ(alice.drops.malformed_count + alice.drops.unauthenticated_count, 2 * query.size() + 2);
}

TEST_F(BeaconClientTest, MulticastRateOfACrowdedLinkDoesNotGrowWithItsPhones) {
  constexpr int kPhoneCount = 300;
  for (int count = 0; count < kPhoneCount; ++count) add_phone(fleet_);
  // For 10 s, each phone asks every second for a peer that is elsewhere.
  for (int step = 0; step < 10 * kPhoneCount; ++step, now_ += 1'000'000us / kPhoneCount) {
    Phone& phone = phones_[step % kPhoneCount];
    phone.beacons.send_query(DeviceId{1}, now_);
    deliver_datagrams(phone);
  }
  EXPECT_GE(multicast_count_, 10 * 25);
  EXPECT_LE(multicast_count_, 200 + 10 * 30);
}

TEST_F(BeaconClientTest, SimultaneousQueriesKeepToTheRateAndLeaveRoomForSolicitations) {
  for (int count = 0; count < 18; ++count) add_phone(fleet_, LinkKind::kMesh);
  for (int step = 0; step < 300; ++step, now_ += 100ms) {
    for (Phone& phone : phones_) phone.beacons.send_query(DeviceId{1}, now_);
    for (Phone& phone : phones_) deliver_datagrams(phone);
  }
  EXPECT_LE(multicast_count_, 200 + 30 * 30);
  phones_[0].beacons.solicit_uplinks(0, now_);
  EXPECT_THAT(phones_[0].sink.get_datagrams(), SizeIs(1));
}

TEST_F(BeaconClientTest, BeaconFromBeforeARestartIsCountedAndNotAnswered) {
  Phone& alice = add_phone(fleet_);
  Phone& bob = add_phone(fleet_);
  alice.beacons.send_query(bob.context.get_identity().device_id, now_);
  const Bytes query = alice.sink.take_datagrams().at(0).payload;
  bob.handle_datagram({kLink, alice.address}, query, now_);
  ASSERT_THAT(bob.sink.take_datagrams(), SizeIs(1));

  constexpr LinkId kOtherLink{2};
  BeaconClient restarted(bob.context);
  restarted.add_link(kOtherLink, {.kind = LinkKind::kWifi, .addresses = {bob.address}}, now_);
  restarted.handle_beacon({kOtherLink, alice.address},
                          std::get<Beacon>(*bob.context.open_local_message(query)), now_);
  EXPECT_EQ(bob.drops.replayed_count, 1);
  EXPECT_THAT(bob.sink.take_datagrams(), IsEmpty());
}

TEST_F(BeaconClientTest, ReplayedBeaconsAreCountedAndLeaveTheBudgetsAlone) {
  Phone& alice = add_phone(fleet_);
  Phone& bob = add_phone(fleet_);
  Phone& carol = add_phone(fleet_);
  carol.beacons.send_query(compute_device_id("phone1"), now_);
  const Bytes query = carol.sink.take_datagrams().at(0).payload;
  for (int count = 0; count < 500; ++count) {
    for (Phone* phone : {&alice, &bob}) phone->handle_datagram({kLink, carol.address}, query, now_);
  }
  EXPECT_THAT(bob.sink.take_datagrams(), SizeIs(1));
  EXPECT_EQ(bob.drops.replayed_count, 499);
  for (int count = 0; count < 2; ++count) {
    alice.beacons.send_query(compute_device_id("phone1"), now_);
    deliver_datagrams(alice);
    deliver_datagrams(bob);
    EXPECT_THAT(alice.take_events(), SizeIs(1));
  }
}

TEST_F(BeaconClientTest, OneNeighborCannotSuppressAnnouncementOfNewMap) {
  Phone& informed = add_phone(fleet_, LinkKind::kMesh);
  Phone& flooder = add_phone(fleet_, LinkKind::kMesh);
  for (int round = 0; round < 200; ++round) {
    now_ += 500ms;
    informed.beacons.advance(now_);
    flooder.context.send_local_message(
        {kLink, informed.address}, Beacon{.pool_map_epoch = 1,
                                          .certificate = flooder.context.get_encoded_certificate(),
                                          .nonce = static_cast<std::uint32_t>(round)});
    deliver_datagrams(flooder);
  }
  std::ignore = informed.sink.take_datagrams();
  informed.beacons.announce_pool_map(now_);
  informed.beacons.advance(now_ + 50ms);
  EXPECT_THAT(informed.sink.take_datagrams(), SizeIs(1));
}

}  // namespace
}  // namespace roamlink::test
