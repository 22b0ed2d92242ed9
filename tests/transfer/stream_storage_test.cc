#include "support/result_matchers.h"
#include "transfer/file_operations.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kPartSize = 100'000;

/// Starts with one part written to an open stream and acknowledged.
class StreamStorageTest : public TransferFixture {
 protected:
  void SetUp() override {
    write_part(1);
    ASSERT_TRUE(wait_for_progress(kPartSize));
  }

  TransferId open_stream() {
    return alice.get_manager().open_stream("bob", "log", get_time()).value();
  }

  void write_part(std::uint8_t value) {
    const Bytes part(kPartSize, value);
    ASSERT_EQ(alice.get_manager().write_stream(id_, content_.size(), part, get_time()), kPartSize);
    content_.insert(content_.end(), part.begin(), part.end());
  }

  Result<void> finish_stream() { return alice.get_manager().finish_stream(id_, get_time()); }

  void expect_content() {
    Bytes output;
    while (output.size() < content_.size()) {
      const std::size_t event_count = bob.count_events<StreamDataEvent>();
      ASSERT_TRUE(bob.get_manager().read_stream(id_, output.size(), 10 * kPartSize, get_time()));
      ASSERT_TRUE(wait_for_events<StreamDataEvent>(bob, event_count + 1));
      const Bytes data = bob.get_events<StreamDataEvent>().back().data;
      ASSERT_FALSE(data.empty());
      output.insert(output.end(), data.begin(), data.end());
    }
    EXPECT_TRUE(output == content_);
  }

  void expect_delivery() {
    ASSERT_THAT(finish_stream(), IsOk());
    ASSERT_TRUE(wait_for_completion());
    expect_content();
    EXPECT_THAT(list_failures(bob), IsEmpty());
  }

  /// Delivers a second part, and then restores Alice to her state before it.
  void restore_sender_after_delivery() {
    const auto snapshot = alice.get_disk().take_snapshot();
    write_part(2);
    expect_delivery();
    alice.kill();
    alice.get_disk().restore_snapshot(snapshot);
    content_.resize(kPartSize);
    alice.start();
  }

  TransferId id_ = open_stream();
  std::string spool_path_ = get_partial_path("/state/transfers", id_);
  Bytes content_;
};

TEST_F(StreamStorageTest, CannotFinishAfterAWriteThatWasNotStored) {
  bob.kill();
  alice.get_disk().set_capacity(0);
  write_part(2);
  network.run_for(100ms);
  EXPECT_THAT(finish_stream(), IsError(ErrorCode::kClosed, to_string(id_)));
  EXPECT_THAT(alice.get_events<TransferFailedEvent>().at(0).message,
              testing::HasSubstr("free space"));
  alice.get_disk().set_capacity(100 * kPartSize);
  ASSERT_EQ(open_stream(), id_);
  EXPECT_FALSE(finish_stream());
  network.run_for(5s);
  content_.resize(alice.get_events<StreamWritableEvent>().back().stored_bytes);
  write_part(2);
  bob.start();
  ASSERT_THAT(finish_stream(), IsOk());
  ASSERT_TRUE(wait_for_completion());
  expect_content();
}

TEST_F(StreamStorageTest, WriteDoesNotRecreateADeletedSpool) {
  ASSERT_THAT(alice.get_disk().remove_file(spool_path_), IsOk());
  write_part(2);
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  EXPECT_EQ(alice.get_disk().find_node(spool_path_), nullptr);
  EXPECT_EQ(alice.get_events<StreamWritableEvent>().back().stored_bytes, kPartSize);
}

TEST_F(StreamStorageTest, WritesToAnotherMountAreNotDurable) {
  const TransferId empty_id = alice.get_manager().open_stream("bob", "other", get_time()).value();
  bob.kill();
  network.run_for(1s);
  VirtualFileSystem& disk = alice.get_disk();
  const SparseContent spool = disk.find_node(spool_path_)->content;
  const std::string log_path = "/state/transfers/transfers.db-wal";
  disk.set_mount_point("/state");
  ASSERT_THAT(disk.replace_file(log_path, "/state/log"), IsOk());
  write_part(2);
  ASSERT_TRUE(alice.get_manager().write_stream(empty_id, 0, Bytes(10), get_time()));
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 2));
  EXPECT_EQ(disk.find_node(get_partial_path("/state/transfers", empty_id)), nullptr);

  disk.set_mount_point("");
  ASSERT_THAT(disk.replace_file("/state/log", log_path), IsOk());
  disk.put_file(spool_path_, spool);
  ASSERT_EQ(open_stream(), id_);
  network.run_for(5s);
  ASSERT_EQ(alice.get_events<StreamWritableEvent>().back().stored_bytes, kPartSize);
  content_.resize(kPartSize);
  write_part(3);
  bob.start();
  expect_delivery();
}

TEST_F(StreamStorageTest, ShutdownStoresTheAcceptedBytesAndTheEnd) {
  write_part(2);
  write_part(3);
  ASSERT_THAT(finish_stream(), IsOk());
  alice.close();
  alice.start();
  ASSERT_TRUE(wait_for_completion());
  expect_content();
}

TEST_F(StreamStorageTest, RestoredSenderGetsNoCompletionForOtherBytes) {
  restore_sender_after_delivery();
  write_part(3);
  ASSERT_THAT(finish_stream(), IsOk());
  network.run_for(10s);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  restart_device(alice);
  network.run_for(1h);
  ASSERT_NE(alice.get_disk().find_node(spool_path_), nullptr);
  const TransferId new_id = open_stream();
  EXPECT_NE(new_id, id_);
  ASSERT_THAT(alice.get_manager().cancel_transfer(new_id, get_time()), IsOk());
  network.run_for(8 * 24h);
  EXPECT_EQ(alice.get_disk().find_node(spool_path_), nullptr);
}

TEST_F(StreamStorageTest, RestoredSenderGetsNoCompletionForAnOpenStream) {
  restore_sender_after_delivery();
  network.run_for(10s);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(StreamStorageTest, RestoredSenderCompletesWithTheSameBytes) {
  restore_sender_after_delivery();
  write_part(2);
  ASSERT_THAT(finish_stream(), IsOk());
  EXPECT_TRUE(wait_for_completion(2));
}

TEST_F(StreamStorageTest, ContinuesAfterTheStateDirectoriesMove) {
  const std::string directory = "/" + std::string(250, 'a') + "/" + std::string(250, 'b');
  for (TestDevice* device : {&alice, &bob}) {
    device->kill();
    VirtualFileSystem& disk = device->get_disk();
    const std::vector<std::string> names = disk.list_directory("/state/transfers").value();
    for (const std::string& name : names) {
      const std::string path = "/state/transfers/" + name;
      disk.put_file((directory + "/").append(name), disk.find_node(path)->content);
      ASSERT_THAT(disk.remove_file(path), IsOk());
    }
    device->get_settings().record_directory = directory;
    device->start();
  }
  expect_content();
  write_part(2);
  expect_delivery();
  EXPECT_EQ(bob.count_events<TransferDataLostEvent>(), 0);
}

TEST_F(StreamStorageTest, ContinuesAfterRelease010HasAppended) {
  alice.kill();
  VirtualFileSystem& disk = alice.get_disk();
  ASSERT_THAT(write_durably(disk, spool_path_, kPartSize, Bytes(kPartSize, 2)), IsOk());
  content_.resize(2 * kPartSize, 2);
  TransferRecord record = take_stored_records(alice).at(0).record;
  record.size = 2 * kPartSize;
  record.acknowledged.hash = {};
  record.is_legacy = true;
  put_legacy_record(disk, record);
  alice.start();
  write_part(3);
  expect_delivery();
}

TEST_F(StreamStorageTest, DamagedBytesOfAnOpenStreamAreReceivedAgain) {
  expect_content();
  bob.get_disk().invert_byte(spool_path_, 10);
  expect_content();
  EXPECT_EQ(bob.count_events<TransferDataLostEvent>(), 1);
  bob.kill();
  bob.get_disk().invert_byte(spool_path_, 10);
  bob.start();
  expect_content();
  EXPECT_EQ(bob.count_events<TransferDataLostEvent>(), 2);
}

TEST_F(StreamStorageTest, DamagedBytesOfACompleteStreamAreReported) {
  expect_delivery();
  bob.kill();
  bob.get_disk().invert_byte(spool_path_, 10);
  bob.start();
  ASSERT_THAT(bob.get_manager().read_stream(id_, 0, kPartSize, get_time()), IsOk());
  network.run_for(10s);
  EXPECT_EQ(bob.count_events<StreamDataEvent>(), 1);
  EXPECT_THAT(list_failures(bob), ElementsAre(TransferFailure::kReceiverIoError));
}

TEST_F(StreamStorageTest, CompletionIsReportedOnceItIsStored) {
  ASSERT_THAT(finish_stream(), IsOk());
  ASSERT_TRUE(network.run_until(
      [&] { return read_stored_rows(alice.get_disk()).records.at(0).record.may_be_delivered; },
      1s));
  alice.get_disk().set_read_only(true);
  EXPECT_FALSE(wait_for_completion());
  alice.get_disk().set_read_only(false);
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(StreamStorageTest, KeepsItsIdAfterAFailedFirstWrite) {
  const TransferId id = alice.get_manager().open_stream("bob", "other", get_time()).value();
  network.run_for(1s);
  alice.get_disk().set_capacity(0);
  ASSERT_TRUE(alice.get_manager().write_stream(id, 0, Bytes(10), get_time()));
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  EXPECT_EQ(alice.get_manager().open_stream("bob", "other", get_time()), id);
}

TEST_F(StreamStorageTest, ConfirmationCountsAfterTheStreamIsOpenedAgain) {
  expect_delivery();
  bob.kill();
  ASSERT_EQ(open_stream(), id_);
  ASSERT_THAT(alice.get_manager().confirm_transfer(id_, get_time()), IsOk());
  EXPECT_NE(open_stream(), id_);
}

TEST_F(StreamStorageTest, SenderSendsNoDamagedBytesOfAnOpenStream) {
  bob.kill();
  write_part(2);
  network.run_for(1s);
  alice.get_disk().invert_byte(spool_path_, kPartSize + 10);
  bob.start();
  network.run_for(20s);
  EXPECT_EQ(acknowledged_size, kPartSize);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(StreamStorageTest, ConfirmedStreamHasNoSpoolAfterAPowerLoss) {
  ASSERT_THAT(finish_stream(), IsOk());
  ASSERT_TRUE(wait_for_completion());
  ASSERT_THAT(bob.get_manager().confirm_transfer(id_, get_time()), IsOk());
  network.run_for(1s);
  bob.kill();
  bob.get_disk().lose_power(0);
  bob.start();
  network.run_for(1s);
  EXPECT_EQ(bob.get_disk().find_node(get_partial_path("/state/transfers", id_)), nullptr);
}

TEST(FirstStreamTest, ShutdownStoresItsBytesWithoutARecordDirectory) {
  TransferWorld world;
  TransferManager& manager = world.alice.get_manager();
  const TransferId id = manager.open_stream("bob", "log", world.get_time()).value();
  ASSERT_TRUE(manager.write_stream(id, 0, Bytes(10), world.get_time()));
  world.alice.close();
  world.alice.start();
  EXPECT_EQ(world.alice.get_manager().get_transfer_status(id, world.get_time())->size_bytes, 10);
}

TEST(StreamWindowTest, IdleStreamsLeaveTheWindowToAFile) {
  const auto measure_duration = [](int stream_count) {
    TransferWorld world;
    world.lte.is_down = true;
    world.wifi.bits_per_second = 50e6;
    world.wifi.delay = world.wifi_reverse.delay = 80ms;
    for (int index = 0; index < stream_count; ++index) {
      TransferManager& manager = world.alice.get_manager();
      const TransferId id =
          manager.open_stream("bob", std::to_string(index), world.get_time()).value();
      EXPECT_TRUE(manager.write_stream(id, 0, Bytes(7), world.get_time()));
      world.network.run_for(1s);
    }
    const TimePoint start_time = world.get_time();
    world.create_and_send("map", 30'000'000);
    EXPECT_TRUE(world.wait_for_completion());
    return (world.get_time() - start_time) / 1ms;
  };
  const auto duration_ms = measure_duration(0);
  EXPECT_LT(measure_duration(4), duration_ms * 5 / 4);
  EXPECT_LT(measure_duration(31), duration_ms * 5 / 4);
}

}  // namespace
}  // namespace roamlink::test
