#include "support/result_matchers.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kFileSize = 4'000'000;
constexpr const char* kSourcePath = "/outbox/map";

/// Starts with half of one file acknowledged.
class ResumptionTest : public TransferFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(wait_for_progress(kFileSize / 2)); }

  void expect_resumption() {
    const std::uint64_t offset = acknowledged_size;
    ASSERT_TRUE(wait_for_completion());
    EXPECT_GE(alice.get_events<TransferStartedEvent>().back().offset_bytes, offset);
    EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 0);
    expect_one_copy();
  }

  void expect_one_copy() {
    EXPECT_TRUE(has_received("map", kFileSize));
    EXPECT_THAT(list_inbox(), ElementsAre("map"));
  }

  void expect_data_loss_report() {
    ASSERT_TRUE(wait_for_completion());
    for (const TestDevice* device : {&alice, &bob}) {
      const auto events = device->get_events<TransferDataLostEvent>();
      ASSERT_EQ(events.size(), 1);
      EXPECT_GE(events[0].acknowledged_bytes, kFileSize / 2);
      EXPECT_LT(events[0].offset_bytes, events[0].acknowledged_bytes);
    }
    expect_one_copy();
  }

  void expect_failures(TransferFailure at_sender, TransferFailure at_receiver) {
    ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
    network.run_for(1s);
    EXPECT_THAT(list_failures(alice), ElementsAre(at_sender));
    EXPECT_THAT(list_failures(bob), ElementsAre(at_receiver));
    EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 0);
    EXPECT_FALSE(alice.is_retaining_peer());
    EXPECT_FALSE(bob.is_retaining_peer());
  }

  static void overwrite_byte(TestDevice& device, const std::string& path, std::uint64_t offset) {
    const auto file = device.get_disk().open_file(path, OpenMode::kWrite).value();
    std::array<std::uint8_t, 1> byte{};
    ASSERT_THAT(file->read(offset, byte), IsOk());
    byte[0] ^= 1;
    ASSERT_THAT(file->write(offset, byte), IsOk());
  }

  void change_source_keeping_its_time(std::initializer_list<std::uint64_t> offsets) {
    const std::uint64_t stamp = alice.get_disk().get_info(kSourcePath)->modification_stamp;
    for (const std::uint64_t offset : offsets) overwrite_byte(alice, kSourcePath, offset);
    alice.get_disk().set_modification_stamp(kSourcePath, stamp);
  }

  TransferId id_ = create_and_send("map", kFileSize);
  std::string partial_path_ = get_partial_path(kReceiveDirectory, id_);
};

TEST_F(ResumptionTest, ResumesAfterOutageLongerThanTheHold) {
  set_links_down(true);
  network.run_for(36s);
  alice.disconnect(bob);
  network.run_for(10min);
  EXPECT_EQ(alice.count_events<TransferInterruptedEvent>(), 1);
  set_links_down(false);
  EXPECT_TRUE(wait_for_events<TransferStartedEvent>(alice, 2, 9s));
  expect_resumption();
}

TEST_F(ResumptionTest, RestartedSenderResumesByItself) {
  alice.kill();
  alice.start();
  expect_resumption();
}

TEST_F(ResumptionTest, SenderWithoutAutomaticResumptionWaitsForSubmission) {
  alice.kill();
  alice.get_settings().resumes_stored_transfers = false;
  alice.start();
  EXPECT_FALSE(wait_for_events<TransferStartedEvent>(alice, 2, 60s));
  EXPECT_EQ(send_file("map"), id_);
  expect_resumption();
}

TEST_F(ResumptionTest, SenderWithOldDiskDoesNotDeliverTwice) {
  const auto snapshot = alice.get_disk().take_snapshot();
  ASSERT_TRUE(wait_for_completion());
  ASSERT_THAT(bob.get_manager().confirm_transfer(id_, get_time()), IsOk());
  network.run_for(1s);
  alice.kill();
  bob.kill();
  alice.get_disk().restore_snapshot(snapshot);
  alice.start();
  bob.start();
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 1);
  expect_one_copy();
}

TEST_F(ResumptionTest, CompletionEventsRepeatUntilConfirmed) {
  ASSERT_TRUE(wait_for_completion());
  for (const bool should_confirm : {false, true}) {
    for (TestDevice* device : {&alice, &bob}) {
      if (should_confirm) std::ignore = device->get_manager().confirm_transfer(id_, get_time());
      network.run_for(1s);
      device->kill();
      device->start();
    }
    network.run_for(1s);
    EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 2);
    EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 2);
  }
}

TEST_F(ResumptionTest, SendingAgainMakesACopyOnlyAfterConfirmation) {
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(send_file("map"), id_);
  ASSERT_TRUE(wait_for_completion(2));
  expect_one_copy();

  checks_progress = false;
  ASSERT_THAT(alice.get_manager().confirm_transfer(id_, get_time()), IsOk());
  EXPECT_NE(send_file("map"), id_);
  ASSERT_TRUE(wait_for_completion(3));
  EXPECT_THAT(list_inbox(), ElementsAre("map", "map (1)"));
}

TEST_F(ResumptionTest, ReportsReceiverWithOldDisk) {
  const auto snapshot = bob.get_disk().take_snapshot();
  ASSERT_TRUE(wait_for_progress(acknowledged_size + 500'000));
  bob.kill();
  bob.get_disk().restore_snapshot(snapshot);
  bob.start();
  expect_data_loss_report();
  EXPECT_GE(alice.get_events<TransferDataLostEvent>().at(0).offset_bytes, kFileSize / 2);
}

TEST_F(ResumptionTest, ReportsReceiverWithEmptyDisk) {
  bob.kill();
  bob.get_disk().restore_snapshot({});
  bob.start();
  expect_data_loss_report();
}

TEST_F(ResumptionTest, ReportsTruncatedPartialFile) {
  bob.kill();
  ASSERT_THAT(bob.get_disk().open_file(partial_path_, OpenMode::kWrite).value()->truncate(1000),
              IsOk());
  bob.start();
  expect_data_loss_report();
}

TEST_F(ResumptionTest, ReportsCorruptPartialFile) {
  bob.kill();
  overwrite_byte(bob, partial_path_, 1000);
  bob.start();
  expect_data_loss_report();
}

TEST_F(ResumptionTest, ReportsPartialFileDeletedWhileOpen) {
  checks_progress = false;
  ASSERT_THAT(bob.get_disk().remove_file(partial_path_), IsOk());
  expect_data_loss_report();
}

TEST_F(ResumptionTest, ReportsPartialFileOverwrittenWhileOpen) {
  checks_progress = false;
  overwrite_byte(bob, partial_path_, 1000);
  expect_data_loss_report();
}

TEST_F(ResumptionTest, ReportsPartialFileTruncatedWhileOpen) {
  checks_progress = false;
  ASSERT_THAT(bob.get_disk().open_file(partial_path_, OpenMode::kWrite).value()->truncate(0),
              IsOk());
  expect_data_loss_report();
}

TEST_F(ResumptionTest, ReportsPartialFileReplacedByOneOfTheFinalSize) {
  checks_progress = false;
  ASSERT_THAT(bob.get_disk().remove_file(partial_path_), IsOk());
  bob.get_disk().put_file(partial_path_, SparseContent(1, kFileSize));
  expect_data_loss_report();
}

TEST_F(ResumptionTest, FailsIfEveryCopyIsDamaged) {
  checks_progress = false;
  for (std::size_t count = 1; count <= 3; ++count) {
    ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice, count));
    network.run_for(500ms);
    overwrite_byte(bob, partial_path_, 1000);
  }
  expect_failures(TransferFailure::kHashMismatch, TransferFailure::kHashMismatch);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(ResumptionTest, VerifiesPartialFileAgainAfterCrashBeforeTheRename) {
  checks_progress = false;
  // The file system rejects the rename, which leaves the record as a crash before it does.
  bob.get_disk().set_forbidden_characters("p");
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  bob.kill();
  bob.get_disk().set_forbidden_characters("");
  overwrite_byte(bob, partial_path_, 1000);
  bob.start();
  send_file("map");
  expect_data_loss_report();
}

TEST_F(ResumptionTest, ReportsSourceChangedAfterUnconfirmedDelivery) {
  ASSERT_TRUE(wait_for_completion());
  change_source_keeping_its_time({1000});
  send_file("map");
  network.run_for(5s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
}

TEST_F(ResumptionTest, ReportsSourceChangedAfterDeliveryThatTheSenderMissed) {
  ASSERT_TRUE(wait_for_events<FileReceivedEvent>(bob));
  alice.kill();
  change_source_keeping_its_time({1000});
  alice.start();
  send_file("map");
  network.run_for(5s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 0);
}

TEST_F(ResumptionTest, CompletedRecordWithoutHashGetsItFromTheReceiver) {
  ASSERT_TRUE(wait_for_completion());
  alice.kill();
  TransferRecord record = take_stored_records(alice).at(0).record;
  record.acknowledged.hash = {};
  put_legacy_record(alice.get_disk(), record);
  alice.start();
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_EQ(send_file("map"), id_);
  ASSERT_TRUE(wait_for_completion(3));
  EXPECT_THAT(list_failures(alice), IsEmpty());
  expect_one_copy();
}

TEST_F(ResumptionTest, ReportsSourceReplacedBeforeASecondSubmission) {
  ASSERT_THAT(alice.get_disk().remove_file(kSourcePath), IsOk());
  alice.get_disk().put_file(kSourcePath, SparseContent(1, kFileSize));
  EXPECT_EQ(send_file("map"), id_);
  network.run_for(20s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 0);
}

TEST_F(ResumptionTest, SubmissionCompletesAlthoughAnEarlierOneIsConfirmedMeanwhile) {
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(send_file("map"), id_);
  ASSERT_THAT(alice.get_manager().confirm_transfer(id_, get_time()), IsOk());
  ASSERT_TRUE(wait_for_completion(2));
  expect_one_copy();
}

TEST_F(ResumptionTest, WaitsWhileTheReceiverHasNoReceiveDirectory) {
  restart_device(bob, [](TransferSettings& settings) { settings.receive_directory.clear(); });
  network.run_for(1min);
  restart_device(
      bob, [](TransferSettings& settings) { settings.receive_directory = kReceiveDirectory; });
  expect_resumption();
  EXPECT_THAT(list_failures(alice), IsEmpty());
  EXPECT_THAT(list_failures(bob), IsEmpty());
}

TEST_F(ResumptionTest, TemporaryEndpointsExpireNothingStored) {
  for (const bool is_temporary : {true, false}) {
    for (TestDevice* device : {&alice, &bob}) {
      restart_device(*device, [&](TransferSettings& settings) {
        settings.is_temporary = is_temporary;
        settings.resumes_stored_transfers = !is_temporary;
        settings.expiry = is_temporary ? 1h : 100h;
      });
    }
    network.run_for(is_temporary ? 3h : 0h);
  }
  expect_resumption();
}

TEST_F(ResumptionTest, RevocationFailsTheTransferAtBothEnds) {
  alice.disconnect(bob, CloseReason::kRevoked);
  expect_failures(TransferFailure::kRevoked, TransferFailure::kRevoked);
}

TEST_F(ResumptionTest, ReportsSourceChangedWhileSending) {
  overwrite_byte(alice, kSourcePath, 1000);
  expect_failures(TransferFailure::kSourceChanged, TransferFailure::kSourceChanged);
  EXPECT_GE(bob.get_disk().get_durable_matching_size(partial_path_, kFileSize), acknowledged_size);
}

TEST_F(ResumptionTest, ReportsSourceChangedWhileSendingWithRestoredTime) {
  checks_progress = false;
  change_source_keeping_its_time({1000, kFileSize - 1});
  expect_failures(TransferFailure::kSourceChanged, TransferFailure::kSourceChanged);
}

TEST_F(ResumptionTest, ReportsSourceChangedWhileStoppedWithRestoredTime) {
  alice.kill();
  change_source_keeping_its_time({1000});
  alice.start();
  expect_failures(TransferFailure::kSourceChanged, TransferFailure::kSourceChanged);
}

TEST_F(ResumptionTest, ReportsSourceChangedWhileStoppedAndThenSendsTheNewContent) {
  alice.kill();
  create_source("map", kFileSize + 1);
  alice.start();
  expect_failures(TransferFailure::kSourceChanged, TransferFailure::kSourceChanged);
  EXPECT_NE(send_file("map"), id_);
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", kFileSize + 1));
}

TEST_F(ResumptionTest, ResumesAfterDiskFull) {
  bob.get_disk().set_capacity(3 * kFileSize / 4);
  expect_failures(TransferFailure::kDiskFull, TransferFailure::kDiskFull);
  EXPECT_EQ(alice.get_manager().get_transfer_status(id_, get_time())->state,
            TransferState::kSuspended);

  EXPECT_EQ(send_file("map"), id_);
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 2));
  EXPECT_THAT(bob.get_events<TransferFailedEvent>().back().message, HasSubstr("free bytes"));

  bob.get_disk().set_capacity(2 * kFileSize);
  EXPECT_EQ(send_file("map"), id_);
  expect_resumption();
}

TEST_F(ResumptionTest, SenderCancels) {
  ASSERT_THAT(alice.get_manager().cancel_transfer(id_, get_time()), IsOk());
  expect_failures(TransferFailure::kCancelled, TransferFailure::kCancelledByPeer);
  EXPECT_THAT(list_inbox(), IsEmpty());
  EXPECT_THAT(list_stored_items(alice), IsEmpty());
  EXPECT_THAT(alice.get_manager().cancel_transfer(id_, get_time()),
              IsError(ErrorCode::kNotFound, to_string(id_)));
}

TEST_F(ResumptionTest, ReceiverCancels) {
  checks_progress = false;
  ASSERT_THAT(bob.get_manager().cancel_transfer(id_, get_time()), IsOk());
  expect_failures(TransferFailure::kCancelledByPeer, TransferFailure::kCancelled);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(ResumptionTest, ReceiverCancelsWhileSenderIsOffline) {
  alice.kill();
  ASSERT_THAT(bob.get_manager().cancel_transfer(id_, get_time()), IsOk());
  network.run_for(1s);
  bob.kill();
  bob.start();
  alice.start();
  expect_failures(TransferFailure::kCancelledByPeer, TransferFailure::kCancelled);
}

TEST_F(ResumptionTest, AbandonedPartialFileExpiresAndTheSenderIsTold) {
  alice.kill();
  bob.get_settings().expiry = 1h;
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    bob.kill();
    bob.start();
    network.run_for(11min + 16s);
  }
  network.run_for(3min);
  EXPECT_EQ(list_inbox().size(), 1);
  network.run_for(6min);
  EXPECT_THAT(list_inbox(), IsEmpty());
  alice.start();
  expect_failures(TransferFailure::kExpired, TransferFailure::kExpired);
  network.run_for(3h);
  EXPECT_THAT(list_stored_items(bob), IsEmpty());
}

TEST_F(ResumptionTest, ClockJumpPastTheExpiryLosesNothing) {
  alice.kill();
  bob.kill();
  network.run_for(365 * 24h);
  bob.start();
  network.run_for(1h);
  alice.start();
  expect_resumption();
}

TEST_F(ResumptionTest, SenderThatWasStoppedForWeeksDeliversNoSecondCopy) {
  ASSERT_TRUE(wait_for_events<FileReceivedEvent>(bob));
  alice.kill();
  ASSERT_TRUE(bob.get_manager().confirm_transfer(bob.get_events<FileReceivedEvent>()[0].transfer,
                                                 get_time()));
  network.run_for(30 * 24h);
  alice.start();
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 1);
  EXPECT_EQ(list_inbox().size(), 1);
}

TEST_F(ResumptionTest, PartialFileFollowsTheReceiveDirectory) {
  checks_progress = false;
  bob.kill();
  bob.get_settings().receive_directory = "/downloads";
  bob.start();
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 0);
  EXPECT_THAT(list_inbox(), IsEmpty());
  EXPECT_EQ(bob.get_disk().list_directory("/downloads").value().size(), 1);
}

TEST_F(ResumptionTest, OutgoingTransferExpiresWhileThePeerIsOffline) {
  bob.kill();
  alice.kill();
  alice.get_settings().expiry = 1h;
  alice.start();
  network.run_for(65min);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kExpired));
  EXPECT_THAT(list_stored_items(alice), IsEmpty());
}

TEST_F(ResumptionTest, KeepsRecordOfNewerVersion) {
  bob.kill();
  const std::string path = "/state/transfers/0000000000000001.transfer";
  SparseContent record;
  record.write(0, Bytes{'R', 'L', 'T', 'R', 2});
  record.resize(1024);
  bob.get_disk().put_file(path, record);
  bob.start();
  expect_resumption();
  EXPECT_NE(bob.get_disk().find_node(path), nullptr);
}

}  // namespace
}  // namespace roamlink::test
