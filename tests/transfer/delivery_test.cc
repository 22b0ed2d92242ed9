#include <fmt/format.h>

#include "support/result_matchers.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kFileSize = 8'000'000;

using DeliveryTest = TransferFixture;

TEST_F(DeliveryTest, DeliversFileAndReleasesPeer) {
  const TransferId id = create_and_send("map.png", kFileSize);
  ASSERT_TRUE(wait_for_progress(kFileSize / 2));
  EXPECT_EQ(bob.get_disk().find_node("/inbox/map.png"), nullptr);
  for (TestDevice* device : {&alice, &bob}) {
    const TransferStatus status = device->get_manager().get_transfer_status(id, get_time()).value();
    EXPECT_EQ(status.state, TransferState::kActive);
    EXPECT_GT(status.bytes_per_second, 1e6);
    EXPECT_THAT(status.links, ElementsAre(LinkId{0}, LinkId{1}));
    EXPECT_TRUE(device->is_retaining_peer());
  }

  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map.png", kFileSize));
  EXPECT_THAT(list_inbox(), ElementsAre("map.png"));
  const auto received = bob.get_events<FileReceivedEvent>();
  ASSERT_EQ(received.size(), 1);
  EXPECT_EQ(received[0].transfer, id);
  EXPECT_EQ(received[0].path, "/inbox/map.png");
  EXPECT_EQ(received[0].peer, "alice");
  for (TestDevice* device : {&alice, &bob}) {
    EXPECT_FALSE(device->is_retaining_peer());
    EXPECT_THAT(device->get_manager().confirm_transfer(id, get_time()), IsOk());
    EXPECT_THAT(device->get_manager().list_transfers(get_time()), IsEmpty());
  }
}

TEST_F(DeliveryTest, DeliversEmptyFileAndDirectories) {
  create_and_send("survey/day 1/empty", 0);
  ASSERT_THAT(alice.get_disk().create_directory("/outbox/survey/day 2", DirectoryAccess::kDefault),
              IsOk());
  send_file("survey/day 2");
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_TRUE(has_received("survey/day 1/empty", 0));
  EXPECT_THAT(list_inbox(), ElementsAre("survey"));
  EXPECT_THAT(bob.get_disk().list_directory("/inbox/survey").value(),
              ElementsAre("day 1", "day 2"));
}

TEST_F(DeliveryTest, StoresNamesThatTheFileSystemRejects) {
  checks_progress = false;
  bob.get_disk().set_forbidden_characters(":?\xc3");
  create_and_send("día 1/12:30?.jpg", 1000);
  create_and_send("día 1/12?30:.jpg", 2000);
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_THAT(bob.get_disk().list_directory("/inbox/d__a 1").value(),
              ElementsAre("12_30_ (1).jpg", "12_30_.jpg"));
}

TEST_F(DeliveryTest, DeliversManyFilesUnderLoss) {
  constexpr std::size_t kFileCount = 300;
  for (TestLink* link : {&wifi, &wifi_reverse, &lte, &lte_reverse}) link->loss_ratio = 0.1;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    create_and_send(fmt::format("photo{}", index), index * 97);
  }
  ASSERT_TRUE(wait_for_completion(kFileCount));
  EXPECT_EQ(list_inbox().size(), kFileCount);
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), kFileCount);
  for (std::size_t index = 0; index < kFileCount; ++index) {
    EXPECT_TRUE(has_received(fmt::format("photo{}", index), index * 97));
  }
}

TEST_F(DeliveryTest, TransfersGetEqualShares) {
  const TransferId first = create_and_send("first", 10 * kFileSize);
  network.run_for(3s);
  const auto get_offset = [&](TransferId id) {
    return static_cast<double>(
        alice.get_manager().get_transfer_status(id, get_time())->acknowledged_bytes);
  };
  const double first_offset = get_offset(first);
  const TransferId second = create_and_send("second", 10 * kFileSize);
  network.run_for(5s);
  EXPECT_NEAR((get_offset(first) - first_offset) / get_offset(second), 1, 0.15);
}

TEST_F(DeliveryTest, SendsInBothDirectionsAtOnce) {
  create_and_send("out", kFileSize);
  bob.get_disk().put_file("/back", SparseContent(7, kFileSize));
  ASSERT_THAT(bob.get_manager().send_file("alice", "/back", {}, get_time()), IsOk());
  ASSERT_TRUE(wait_for_events<TransferCompletedEvent>(bob, 1, 10s));
  ASSERT_TRUE(wait_for_events<TransferCompletedEvent>(alice, 1, 2s));
  EXPECT_TRUE(has_received("out", kFileSize));
  EXPECT_EQ(alice.get_disk().get_durable_matching_size("/inbox/back", 7), kFileSize);
}

TEST_F(DeliveryTest, ProgressContinuesWithin500MsOfSilentLinkFailure) {
  create_and_send("map", 4 * kFileSize);
  for (const auto& [forward, reverse] : {std::pair(&wifi, &wifi_reverse), {&lte, &lte_reverse}}) {
    network.run_for(3s);
    forward->is_down = reverse->is_down = true;
    // More than was in flight at the failure.
    EXPECT_TRUE(wait_for_progress(acknowledged_size + 500'000, 500ms));
    network.run_for(1s);
    forward->is_down = reverse->is_down = false;
  }
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", 4 * kFileSize));
  EXPECT_EQ(alice.count_events<TransferStartedEvent>(), 1);
}

TEST_F(DeliveryTest, UsesRemainingLinkAfterFailover) {
  wifi = wifi_reverse = {1e6, 20ms};
  lte = lte_reverse = {1e6, 30ms};
  create_and_send("map", kFileSize);
  network.run_for(20s);
  wifi.is_down = wifi_reverse.is_down = true;
  const TimePoint failure_time = get_time();
  network.schedule(failure_time + 300ms, [&] { alice.remove_path(bob, PathId{0}); });
  const auto expect_progress_until = [&](Duration elapsed_time) {
    while (get_time() < failure_time + elapsed_time) {
      ASSERT_TRUE(wait_for_progress(acknowledged_size + 1, 500ms));
    }
  };
  expect_progress_until(2s);
  const std::uint64_t sent_size = lte.file_byte_count;
  expect_progress_until(3s);
  EXPECT_GT(8.0 * static_cast<double>(lte.file_byte_count - sent_size), lte.bits_per_second / 2);
  expect_progress_until(20s);
}

TEST_F(DeliveryTest, AddedPathCarriesNoBytesUntilItAnswers) {
  create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(kFileSize / 4));
  TestLink& added_link = network.add_link({.delay = 1ms, .is_down = true});
  alice.add_path(bob, {{&added_link}, {&network.add_link({.delay = 1ms})}});
  network.run_for(500ms);
  EXPECT_EQ(added_link.file_byte_count, 0);
  added_link.is_down = false;
  ASSERT_TRUE(wait_for_completion());
  EXPECT_GT(added_link.file_byte_count, 0);
}

TEST_F(DeliveryTest, RunsAtMost32TransfersToOnePeerAndDeliversTheOthersLater) {
  constexpr std::size_t kFileCount = kMaxActiveTransfersPerPeer + 8;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    create_and_send(fmt::format("photo{}", index), 500'000 + index);
  }
  network.run_for(3s);
  EXPECT_EQ(alice.count_events<TransferStartedEvent>(), 32);
  ASSERT_TRUE(wait_for_completion(kFileCount));
}

TEST_F(DeliveryTest, SlowDiskLimitsOnePeerTo32MiB) {
  wifi.bits_per_second = 100e6;
  for (std::size_t index = 0; index < 8; ++index) {
    create_and_send(fmt::format("map{}", index), 5 * kFileSize + index);
  }
  ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice, 8));
  bob.get_storage().set_sync_latency(100s);
  network.run_for(20s);
  std::uint64_t unacknowledged_size = wifi.file_byte_count + lte.file_byte_count;
  for (const TransferStatus& status : bob.get_manager().list_transfers(get_time())) {
    unacknowledged_size -= status.acknowledged_bytes;
  }
  EXPECT_GE(unacknowledged_size, 16 << 20);
  EXPECT_LE(unacknowledged_size, 32 << 20);
}

TEST_F(DeliveryTest, SlowPathDoesNotStallFastPath) {
  lte = lte_reverse = {200e3, 400ms};
  create_and_send("map", kFileSize);
  EXPECT_TRUE(wait_for_events<TransferCompletedEvent>(alice, 1, 8500ms));
}

TEST_F(DeliveryTest, SlowDiskLimitsTheSenderToItsWindow) {
  bob.get_storage().set_sync_latency(10s);
  create_and_send("map", 5 * kFileSize);
  ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice));
  network.run_for(15s);
  EXPECT_EQ(acknowledged_size, 0);
  EXPECT_LE(wifi.file_byte_count + lte.file_byte_count, 11 << 20);
  bob.get_storage().set_sync_latency(2ms);
  ASSERT_TRUE(wait_for_completion());
}

TEST_F(DeliveryTest, RecoversFromMtuBlackHoles) {
  lte.is_down = true;
  create_and_send("map", kFileSize);
  for (const std::size_t mtu : {1280, 1124}) {
    ASSERT_TRUE(wait_for_progress(acknowledged_size + 1'000'000));
    wifi.mtu = mtu;
    EXPECT_TRUE(wait_for_progress(acknowledged_size + 1'000'000, 2500ms));
  }
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", kFileSize));
}

TEST(MeteredLinkTest, CarriesFileBytesOnlyWhileTheOtherLinkIsDown) {
  TransferWorld world(1, /*is_lte_metered=*/true);
  world.wifi.loss_ratio = 0.02;
  world.create_and_send("map", 3 * kFileSize);
  ASSERT_TRUE(world.wait_for_progress(kFileSize));
  EXPECT_EQ(world.lte.file_byte_count, 0);

  world.wifi.is_down = true;
  EXPECT_TRUE(world.wait_for_progress(world.acknowledged_size + 1'000'000, 5s));
  world.wifi.is_down = false;
  world.network.run_for(1500ms);
  const std::uint64_t metered_size = world.lte.file_byte_count;
  ASSERT_TRUE(world.wait_for_completion());
  EXPECT_EQ(world.lte.file_byte_count, metered_size);
}

}  // namespace
}  // namespace roamlink::test
