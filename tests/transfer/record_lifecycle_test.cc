// What remains of a transfer after an expiry, an upgrade, a new source or a failed deletion.

#include "crypto/certificate.h"
#include "support/result_matchers.h"
#include "transfer/file_operations.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kLargeFileSize = 30'000'000;

class RecordLifecycleTest : public TransferFixture {
 protected:
  TransferId queue_file(const std::string& name) {
    const FileInfo info = alice.get_disk().get_info("/outbox/" + name).value();
    return alice.get_manager()
        .queue_file("bob", "/outbox/" + name, {}, {info.size, info.modification_stamp}, get_time())
        .value();
  }

  /// Lets Bob deliver a submitted file, and kills him before Alice learns of that.
  void lose_delivery_report() {
    ASSERT_TRUE(
        network.run_until([&] { return bob.get_disk().find_node("/inbox/map") != nullptr; }, 10s));
    set_links_down(true);
    ASSERT_TRUE(wait_for_events<FileReceivedEvent>(bob));
    bob.kill();
    network.run_for(1s);
    set_links_down(false);
    ASSERT_EQ(alice.count_events<TransferCompletedEvent>(), 0);
  }

  TransferId write_stream() {
    const TransferId id = alice.get_manager().open_stream("bob", "log", get_time()).value();
    EXPECT_THAT(alice.get_manager().write_stream(id, 0, Bytes(3, 1), get_time()), IsOk());
    EXPECT_THAT(alice.get_manager().finish_stream(id, get_time()), IsOk());
    return id;
  }

  /// Lets Bob complete the stream `id`, and kills him before Alice learns of that.
  void lose_stream_delivery_report(TransferId id) {
    const TransferManager& manager = bob.get_manager();
    const auto is_complete = [&] {
      const auto status = manager.get_transfer_status(id, get_time());
      return status && status->state == TransferState::kCompleted;
    };
    ASSERT_TRUE(network.run_until(is_complete, 10s));
    alice.kill();
    bob.kill();
    alice.start();
    ASSERT_EQ(alice.count_events<TransferCompletedEvent>(), 0);
  }

  /// Queues "map" for the offline Bob, in a record without a valid trailer, as release 0.2.0 did.
  void queue_file_without_trailer(bool uses_queue_file) {
    bob.kill();
    send_file_without_trailer(uses_queue_file);
  }

  /// Sends "map", and restarts Alice with its record as release 0.2.0 stored it.
  void send_file_without_trailer(bool uses_queue_file) {
    create_and_send("map", 10);
    network.run_for(1s);
    alice.close();
    TransferRecord record = take_stored_records(alice).at(0).record;
    record.is_legacy = true;
    put_legacy_record(alice.get_disk(), record);
    alice.get_settings().uses_queue_file = uses_queue_file;
    alice.start();
    network.run_for(1s);
  }

  std::size_t count_transfers() { return alice.get_manager().list_transfers(get_time()).size(); }

  void cancel_with_undeletable_partial_file() {
    const TransferId id = create_and_send("map", kLargeFileSize);
    ASSERT_TRUE(wait_for_progress(1));
    alice.kill();
    network.run_for(1s);
    bob.get_disk().set_undeletable_prefix("/inbox/");
    ASSERT_THAT(bob.get_manager().cancel_transfer(id, get_time()), IsOk());
    network.run_for(10s);
    ASSERT_THAT(list_failures(bob), ElementsAre(TransferFailure::kCancelled));
    ASSERT_EQ(list_inbox().size(), 1);
    bob.get_disk().set_undeletable_prefix("");
  }
};

TEST_F(RecordLifecycleTest, ExpiryAfterAnUnreportedDeliveryMakesNoSecondCopy) {
  const TransferId id = create_and_send("map", 10);
  lose_delivery_report();
  network.run_for(8 * 24h);
  ASSERT_THAT(list_failures(alice), ElementsAre(TransferFailure::kExpired));
  EXPECT_THAT(alice.get_events<TransferFailedEvent>()[0].message, HasSubstr("may have delivered"));
  restart_device(alice);
  network.run_for(30 * 24h);
  EXPECT_EQ(list_failures(alice).size(), 1);
  EXPECT_FALSE(alice.is_retaining_peer());
  bob.start();
  EXPECT_EQ(send_file("map"), id);
  ASSERT_TRUE(wait_for_completion());
  EXPECT_THAT(list_inbox(), ElementsAre("map"));
}

TEST_F(RecordLifecycleTest, RevocationAfterAnUnreportedDeliveryMakesNoSecondCopy) {
  create_and_send("map", 10);
  lose_delivery_report();
  alice.get_manager().handle_peer_closed(compute_device_id("bob"), CloseReason::kRevoked,
                                         get_time());
  network.run_for(1s);
  ASSERT_THAT(list_failures(alice), ElementsAre(TransferFailure::kRevoked));
  bob.start();
  send_file("map");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_THAT(list_inbox(), ElementsAre("map"));
}

TEST_F(RecordLifecycleTest, StreamWithAnUnreportedDeliveryOutlastsTheExpiry) {
  const TransferId id = write_stream();
  lose_stream_delivery_report(id);
  network.run_for(8 * 24h);
  restart_device(alice);
  network.run_for(15 * 24h);
  EXPECT_THAT(list_failures(alice), IsEmpty());
  bob.start();
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(alice.get_events<TransferCompletedEvent>()[0].transfer, id);
  EXPECT_EQ(bob.get_manager().list_transfers(get_time()).size(), 1);
}

TEST_F(RecordLifecycleTest, StreamWithAnUnreportedDeliveryReachesAReplacementAfterTheExpiry) {
  lose_stream_delivery_report(write_stream());
  network.run_for(8 * 24h);
  bob.get_disk().restore_snapshot({});
  bob.start();
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(bob.get_manager().list_transfers(get_time()).at(0).acknowledged_bytes, 3);
}

TEST_F(RecordLifecycleTest, StreamThatIsRejectedAfterItsLastByteExpires) {
  bob.get_settings().max_size_bytes = 2;
  restart_device(bob);
  const TransferId id = alice.get_manager().open_stream("bob", "log", get_time()).value();
  ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice));
  ASSERT_THAT(alice.get_manager().write_stream(id, 0, Bytes(3, 1), get_time()), IsOk());
  ASSERT_THAT(alice.get_manager().finish_stream(id, get_time()), IsOk());
  network.run_for(8 * 24h);
  EXPECT_THAT(list_failures(alice),
              ElementsAre(TransferFailure::kSizeLimitExceeded, TransferFailure::kExpired));
  EXPECT_THAT(alice.get_manager().list_transfers(get_time()), IsEmpty());
}

TEST_F(RecordLifecycleTest, FinishedStreamThatWasNeverSentExpires) {
  bob.kill();
  write_stream();
  network.run_for(8 * 24h);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kExpired));
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(RecordLifecycleTest, EditedFileStartsAfterAnExpiryWithUnknownResult) {
  create_and_send("map", 10);
  lose_delivery_report();
  network.run_for(8 * 24h);
  bob.start();
  create_source("map", 20);
  queue_file("map");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map (1)", 20));
  EXPECT_EQ(count_transfers(), 1);
}

TEST_F(RecordLifecycleTest, QueuedFileWithUnknownResultRetiresLikeADelivery) {
  create_source("map", 10);
  queue_file("map");
  lose_delivery_report();
  network.run_for(20 * 24h);
  EXPECT_EQ(count_transfers(), 1);
  network.run_for(2 * 24h);
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(RecordLifecycleTest, EditedFileReplacesAQueuedRecordWithoutTrailer) {
  queue_file_without_trailer(/*uses_queue_file=*/true);
  queue_file("map");
  network.run_for(1s);
  restart_device(alice);
  create_source("map", 20);
  queue_file("map");
  bob.start();
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", 20));
  EXPECT_THAT(list_failures(alice), IsEmpty());
  EXPECT_EQ(count_transfers(), 1);
}

TEST_F(RecordLifecycleTest, EditedFileFollowsADeliveredRecordWithoutTrailer) {
  queue_file_without_trailer(/*uses_queue_file=*/true);
  bob.start();
  ASSERT_TRUE(wait_for_completion());
  create_source("map", 20);
  queue_file("map");
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_TRUE(has_received("map (1)", 20));
}

TEST_F(RecordLifecycleTest, CommandRetiresADeliveredRecordWithoutTrailer) {
  queue_file_without_trailer(/*uses_queue_file=*/true);
  bob.start();
  ASSERT_TRUE(wait_for_completion());
  network.run_for(15 * 24h);
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(RecordLifecycleTest, CommandKeepsARecordThatWasCompletedWithoutTrailer) {
  send_file_without_trailer(/*uses_queue_file=*/true);
  network.run_for(15 * 24h);
  restart_device(alice);
  network.run_for(1h);
  queue_file("map");
  network.run_for(10s);
  EXPECT_THAT(list_inbox(), ElementsAre("map"));
  network.run_for(15 * 24h);
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(RecordLifecycleTest, ApplicationKeepsADeliveredRecordWithoutTrailer) {
  queue_file_without_trailer(/*uses_queue_file=*/false);
  bob.start();
  ASSERT_TRUE(wait_for_completion());
  network.run_for(15 * 24h);
  EXPECT_EQ(count_transfers(), 1);
}

TEST_F(RecordLifecycleTest, SourceThatARenameReplacesFailsTheTransfer) {
  create_and_send("map", kLargeFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  create_source("map.new", 100);
  ASSERT_THAT(alice.get_disk().replace_file("/outbox/map.new", "/outbox/map"), IsOk());
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 0);
}

TEST_F(RecordLifecycleTest, DeferredFailureReachesTheReceiverAndTheEditedFileStarts) {
  const std::array ids{create_and_send("map", kLargeFileSize)};
  ASSERT_TRUE(wait_for_progress(1));
  alice.get_manager().defer_failures(ids);
  create_source("map", 20);
  network.run_for(30s);
  EXPECT_THAT(list_failures(bob), ElementsAre(TransferFailure::kSourceChanged));
  queue_file("map");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", 20));
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(RecordLifecycleTest, ResumesAfterASecondAbsenceThatNoCheckSees) {
  const auto hide_source_until_failure = [&](TestDevice& device, std::size_t failure_count) {
    ASSERT_THAT(alice.get_disk().rename_file("/outbox/map", "/outbox/hidden"), IsOk());
    device.start();
    ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, failure_count));
    ASSERT_THAT(alice.get_disk().rename_file("/outbox/hidden", "/outbox/map"), IsOk());
  };
  bob.kill();
  create_and_send("map", 10);
  network.run_for(1s);
  alice.close();
  hide_source_until_failure(alice, 1);
  network.run_for(10s);
  hide_source_until_failure(bob, 2);
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(RecordLifecycleTest, RepeatsTheDeletionOfAPartialFile) {
  cancel_with_undeletable_partial_file();
  network.run_for(4s);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(RecordLifecycleTest, RepeatsTheDeletionOfAPartialFileAfterARestart) {
  cancel_with_undeletable_partial_file();
  restart_device(bob);
  network.run_for(1s);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(RecordLifecycleTest, RepeatsTheDeletionUnderAnotherSpellingOfTheReceiveDirectory) {
  cancel_with_undeletable_partial_file();
  restart_device(bob, [](TransferSettings& settings) { settings.receive_directory = "/./inbox"; });
  network.run_for(1s);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(RecordLifecycleTest, ExpiredRecordsOutlastTheirPartialFilesInAFormerDirectory) {
  create_and_send("map", kLargeFileSize);
  create_and_send("video", kLargeFileSize);
  network.run_for(1s);
  alice.kill();
  bob.get_disk().set_undeletable_prefix("/inbox/");
  restart_device(bob, [](TransferSettings& settings) {
    settings.receive_directory = "/downloads";
    settings.expiry = 1min;
  });
  network.run_for(3min);
  // The next connection shows that Alice has forgotten both transfers.
  alice.get_disk().restore_snapshot({});
  alice.start();
  checks_progress = false;
  create_and_send("note", 10);
  network.run_for(10s);
  const auto count_state_files = [&] { return list_stored_items(bob).size(); };
  const std::size_t state_file_count = count_state_files();
  ASSERT_EQ(list_inbox().size(), 2);
  bob.get_disk().set_undeletable_prefix("");
  network.run_for(4s);
  EXPECT_THAT(list_inbox(), IsEmpty());
  EXPECT_EQ(count_state_files(), state_file_count - 2);
}

TEST_F(RecordLifecycleTest, BothEndsRepeatTheDeletionOfASpool) {
  const TransferId id = alice.get_manager().open_stream("bob", "log", get_time()).value();
  ASSERT_TRUE(wait_for_events<StreamWritableEvent>(alice));
  ASSERT_THAT(alice.get_manager().write_stream(id, 0, Bytes(3, 1), get_time()), IsOk());
  ASSERT_THAT(alice.get_manager().finish_stream(id, get_time()), IsOk());
  ASSERT_TRUE(wait_for_completion());
  const std::string spool_path = get_partial_path("/state/transfers", id);
  for (TestDevice* device : {&alice, &bob}) {
    device->get_disk().set_undeletable_prefix(spool_path);
    ASSERT_THAT(device->get_manager().confirm_transfer(id, get_time()), IsOk());
    network.run_for(10s);
    ASSERT_NE(device->get_disk().find_node(spool_path), nullptr);
    device->get_disk().set_undeletable_prefix("");
    network.run_for(4s);
    EXPECT_EQ(device->get_disk().find_node(spool_path), nullptr);
  }
}

}  // namespace
}  // namespace roamlink::test
