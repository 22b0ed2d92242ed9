#include "crypto/certificate.h"
#include "support/result_matchers.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RefusalTest : public TransferFixture {
 protected:
  RefusalTest() { create_source("map", 1000); }

  Result<TransferId> send_as(const std::string& name, std::string_view peer = "bob") {
    return alice.get_manager().send_file(peer, "/outbox/map", {name}, get_time());
  }

  void expect_failure(const TestDevice& device, TransferFailure reason, const std::string& text) {
    ASSERT_TRUE(wait_for_events<TransferFailedEvent>(device));
    EXPECT_THAT(list_failures(device), ElementsAre(reason));
    EXPECT_THAT(device.get_events<TransferFailedEvent>()[0].message, HasSubstr(text));
  }

  void expect_refusal(TransferFailure reason, const std::string& text) {
    expect_failure(alice, reason, text);
    expect_failure(bob, reason, text);
    EXPECT_THAT(bob.get_disk().list_paths(), IsEmpty());
    EXPECT_THAT(alice.get_manager().list_transfers(get_time()), IsEmpty());
  }
};

TEST_F(RefusalTest, RefusesFileWithoutReceiveDirectory) {
  bob.kill();
  bob.get_settings().receive_directory.clear();
  bob.start();
  send_file("map");
  expect_refusal(TransferFailure::kRefused, "--receive-dir");
}

TEST_F(RefusalTest, RefusesFileAboveSizeLimit) {
  bob.kill();
  bob.get_settings().max_size_bytes = 999;
  bob.start();
  send_file("map");
  expect_refusal(TransferFailure::kSizeLimitExceeded, "1000 bytes; the limit is 999");
}

TEST_F(RefusalTest, RefusesParentComponentAndEscapesTheName) {
  ASSERT_THAT(send_as("../x\x1b[2J"), IsOk());
  expect_refusal(TransferFailure::kInvalidName, R"("../x\x1b[2J")");
}

TEST_F(RefusalTest, RefusesAbsolutePath) {
  ASSERT_THAT(send_as("/state/x"), IsOk());
  expect_refusal(TransferFailure::kInvalidName, "/state/x");
}

TEST_F(RefusalTest, ReportsMissingSource) {
  send_file("missing");
  expect_failure(alice, TransferFailure::kSourceUnreadable, "/outbox/missing");
}

TEST_F(RefusalTest, ReportsUnknownPeer) {
  ASSERT_THAT(send_as("map", "carol"), IsOk());
  expect_failure(alice, TransferFailure::kUnknownPeer, "carol");
}

TEST_F(RefusalTest, RefusesSenderOutsideTheAllowedPatterns) {
  restart_device(bob, [](TransferSettings& settings) { settings.allowed_senders = {"crew-*"}; });
  send_file("map");
  expect_refusal(TransferFailure::kRefused, "from this sender");

  restart_device(bob, [](TransferSettings& settings) { settings.allowed_senders = {"x", "a*"}; });
  send_file("map");
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(RefusalTest, RefusesStreamOfRefusedSenderThatIsAlsoAllowed) {
  restart_device(bob, [](TransferSettings& settings) {
    settings.allowed_senders = {"*"};
    settings.refused_senders = {"alice"};
  });
  ASSERT_THAT(alice.get_manager().open_stream("bob", "log", get_time()), IsOk());
  expect_refusal(TransferFailure::kRefused, "from this sender");
}

TEST_F(RefusalTest, TransferQuotaLastsAcrossRestartsAndLimitsOnlyItsSender) {
  restart_device(bob, [](TransferSettings& settings) { settings.max_transfers_per_sender = 2; });
  create_and_send("first", 0);
  create_and_send("second", 0);
  ASSERT_TRUE(wait_for_completion(2));
  restart_device(bob);
  send_file("map");
  expect_failure(alice, TransferFailure::kQuotaExceeded, "quota");
  expect_failure(bob, TransferFailure::kQuotaExceeded, "the limit is 2 transfers");

  TestDevice carol(network, "carol");
  carol.add_path(bob, {{&network.add_link({})}, {&network.add_link({})}});
  carol.get_disk().put_file("/note", SparseContent(1, 100));
  carol.start();
  ASSERT_THAT(carol.get_manager().send_file("bob", "/note", {}, get_time()), IsOk());
  EXPECT_TRUE(wait_for_events<TransferCompletedEvent>(carol));
}

TEST_F(RefusalTest, ByteQuotaCountsDeliveredFilesButNotCancelledOnes) {
  restart_device(bob,
                 [](TransferSettings& settings) { settings.max_bytes_per_sender = 5'000'999; });
  const TransferId cancelled_id = create_and_send("cancelled", 5'000'000);
  ASSERT_TRUE(wait_for_progress(1));
  ASSERT_THAT(alice.get_manager().cancel_transfer(cancelled_id, get_time()), IsOk());
  network.run_for(1s);
  create_and_send("delivered", 5'000'000);
  ASSERT_TRUE(wait_for_completion());
  send_file("map");
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 2));
  EXPECT_EQ(list_failures(alice).back(), TransferFailure::kQuotaExceeded);
  EXPECT_THAT(list_inbox(), ElementsAre("delivered"));
}

TEST_F(RefusalTest, StoresNoHiddenFileOrDirectory) {
  ASSERT_THAT(send_as(".ssh/authorized_keys"), IsOk());
  ASSERT_THAT(send_as("project/.git/..config"), IsOk());
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_TRUE(has_received("_ssh/authorized_keys", 1000));
  EXPECT_TRUE(has_received("project/_git/_.config", 1000));
  EXPECT_THAT(list_inbox(), ElementsAre("_ssh", "project"));
}

TEST_F(RefusalTest, DeliversTheConcurrentFilesThatFitAndRefusesOthersBeforeTheirFirstByte) {
  bob.get_disk().set_capacity(2'100'000);
  for (int index = 0; index < 12; ++index) create_and_send(std::to_string(index), 400'000 + index);
  network.run_for(20s);
  EXPECT_EQ(alice.count_events<TransferStartedEvent>(), 5);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 5);
  EXPECT_EQ(list_failures(alice), std::vector(7, TransferFailure::kDiskFull));
  EXPECT_EQ(list_inbox().size(), 5);
}

TEST_F(RefusalTest, RejectsInvalidArguments) {
  EXPECT_THAT(send_as(std::string(kMaxTransferNameSize + 1, 'x')),
              IsError(ErrorCode::kInvalidArgument, "881 bytes"));
  EXPECT_FALSE(send_as("map", "no such/peer"));
  EXPECT_THAT(alice.get_manager().confirm_transfer(send_file("map"), get_time()),
              IsError(ErrorCode::kUnavailable, "not complete"));
}

TEST_F(RefusalTest, DeliversNameOfTheLargestSize) {
  checks_progress = false;
  ASSERT_THAT(send_as(std::string(kMaxTransferNameSize, 'x')), IsOk());
  ASSERT_TRUE(wait_for_completion());
  EXPECT_THAT(list_inbox(), ElementsAre(std::string(255, 'x')));
}

TEST_F(RefusalTest, FullTableRefusesSubmissionsAndOffers) {
  // The disk never finishes a task, so these stay stored.
  bob.get_storage().set_sync_latency(1h);
  bob.get_disk().put_file("/map", SparseContent(1, 1));
  const auto submit = [&](std::size_t index) {
    return bob.get_manager().send_file("alice", "/map", {std::to_string(index)}, get_time());
  };
  for (std::size_t index = 0; index < kMaxStoredTransferCount; ++index) ASSERT_TRUE(submit(index));
  EXPECT_THAT(submit(kMaxStoredTransferCount), IsError(ErrorCode::kLimitExceeded, "200000"));
  send_file("map");
  expect_failure(alice, TransferFailure::kTooManyTransfers, "limit of stored transfers");
}

TEST_F(RefusalTest, SenderWithFullDiskStillSends) {
  alice.get_manager().reserve_record_space(get_time());
  network.run_for(1s);
  alice.get_disk().set_capacity(1 << 30);
  alice.get_disk().set_capacity((1 << 30) - alice.get_disk().get_free_bytes("/").value());
  send_file("map");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", 1000));
}

TEST_F(RefusalTest, RandomPacketsDoNotDisturbAnotherPeersTransfer) {
  TestDevice carol(network, "carol");
  carol.add_path(bob, {{&network.add_link({})}, {&network.add_link({})}});
  carol.get_disk().put_file("/note", SparseContent(1, 5'000'000));
  carol.start();
  ASSERT_THAT(carol.get_manager().send_file("bob", "/note", {}, get_time()), IsOk());
  create_and_send("large", 5'000'000);
  ASSERT_TRUE(wait_for_progress(1));

  SeededRandom random(1);
  std::size_t accepted_count = 0;
  for (std::uint64_t number = 0; number < 100'000; ++number) {
    // Small values make valid types, handles and lengths likely.
    Bytes payload(random() % 24);
    for (std::uint8_t& byte : payload) byte = random() % (random() % 4 == 0 ? 256 : 8);
    const auto space = static_cast<PacketSpace>(1 + random() % 2);
    const auto [device, peer] =
        random() % 2 == 0 ? std::pair(&bob, "carol") : std::pair(&carol, "bob");
    accepted_count += static_cast<std::size_t>(device->get_manager().handle_packet(
        compute_device_id(peer), {space, number, payload}, get_time()));
    network.run_for(10us);
  }
  EXPECT_GT(accepted_count, 1000);
  EXPECT_LT(accepted_count, 90'000);
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("large", 5'000'000));
}

}  // namespace
}  // namespace roamlink::test
