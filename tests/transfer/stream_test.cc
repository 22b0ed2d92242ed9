#include <fmt/format.h>

#include "support/result_matchers.h"
#include "transfer/file_operations.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kSeed = 42;

/// Alice writes synthetic content to a stream; Bob appends what he reads to `output`.
class StreamWorld : public TransferWorld {
 public:
  explicit StreamWorld(std::uint64_t size) : size_(size) {
    alice.set_event_handler([this](const TransferEvent& event) {
      if (const auto* writable = std::get_if<StreamWritableEvent>(&event)) write_more(*writable);
      if (const auto* progress = std::get_if<TransferProgressEvent>(&event)) {
        acknowledged_size = progress->acknowledged_bytes;
      }
    });
    bob.set_event_handler([this](const TransferEvent& event) {
      if (std::holds_alternative<IncomingStreamEvent>(event) && is_reading) read_more();
      if (const auto* chunk = std::get_if<StreamDataEvent>(&event)) handle_data(*chunk);
    });
  }

  void open_stream() {
    id = alice.get_manager().open_stream("bob", "telemetry", get_time()).value();
    write_offset_.reset();
  }

  void read_more() {
    EXPECT_THAT(bob.get_manager().read_stream(id, output.get_size(), 100'000, get_time()), IsOk());
  }

  void expect_delivery() {
    ASSERT_TRUE(wait_for_completion());
    ASSERT_TRUE(network.run_until([&] { return has_ended_; }, 10s));
    EXPECT_EQ(output.get_size(), size_);
    EXPECT_EQ(output.get_matching_size(kSeed), size_);
  }

  TransferId id{};
  SparseContent output;
  bool is_reading = true;

 private:
  void write_more(const StreamWritableEvent& event) {
    std::uint64_t& offset = write_offset_.emplace(write_offset_.value_or(event.stored_bytes));
    if (offset < size_) {
      Bytes data(std::min(size_ - offset, size_ / 8 + 1));
      generate_synthetic_content(kSeed, offset, data);
      offset += alice.get_manager().write_stream(id, offset, data, get_time()).value();
    }
    if (offset == size_) std::ignore = alice.get_manager().finish_stream(id, get_time());
  }

  void handle_data(const StreamDataEvent& chunk) {
    EXPECT_EQ(chunk.offset_bytes, output.get_size());
    output.write(output.get_size(), chunk.data);
    has_ended_ = chunk.is_end;
    if (!has_ended_) read_more();
  }

  std::uint64_t size_;
  std::optional<std::uint64_t> write_offset_;
  bool has_ended_ = false;
};

TEST(StreamTest, DeliversBytesInOrderAndDeletesSpoolFiles) {
  for (const std::uint64_t size : {0, 1, 3'000'000}) {
    StreamWorld world(size);
    world.wifi.loss_ratio = 0.05;
    world.open_stream();
    world.expect_delivery();
    EXPECT_EQ(world.bob.get_events<IncomingStreamEvent>().at(0).name, "telemetry");
    for (TestDevice* device : {&world.alice, &world.bob}) {
      ASSERT_THAT(device->get_manager().confirm_transfer(world.id, world.get_time()), IsOk());
      world.network.run_for(1s);
      EXPECT_EQ(device->get_disk().find_node(get_partial_path("/state/transfers", world.id)),
                nullptr);
    }
    EXPECT_THAT(world.list_inbox(), IsEmpty());
  }
}

TEST(StreamTest, DeliversBytesBeforeTheStreamIsFinished) {
  TransferWorld world;
  const auto id = world.alice.get_manager().open_stream("bob", "log", world.get_time()).value();
  ASSERT_TRUE(world.wait_for_events<IncomingStreamEvent>(world.bob));
  for (std::uint8_t index = 0; index < 3; ++index) {
    ASSERT_THAT(world.bob.get_manager().read_stream(id, index, 10, world.get_time()), IsOk());
    ASSERT_EQ(world.alice.get_manager().write_stream(id, index, Bytes{index}, world.get_time()), 1);
    ASSERT_TRUE(world.wait_for_events<StreamDataEvent>(world.bob, index + 1, 1s));
    EXPECT_THAT(world.bob.get_events<StreamDataEvent>().back().data, ElementsAre(index));
    world.network.run_for(20min);
  }
  EXPECT_THAT(world.alice.get_manager().write_stream(id, 0, Bytes{0}, world.get_time()),
              IsError(ErrorCode::kInvalidArgument, "3 bytes have been written"));
}

TEST(StreamTest, SlowReaderStopsTheSender) {
  StreamWorld world(20'000'000);
  world.is_reading = false;
  world.open_stream();
  world.network.run_for(60s);
  EXPECT_EQ(world.acknowledged_size, 16 << 20);
  world.read_more();
  world.expect_delivery();
}

TEST(StreamTest, KeepsWrittenBytesWhileThePeerIsOffline) {
  StreamWorld world(1000);
  world.bob.kill();
  world.open_stream();
  ASSERT_TRUE(world.wait_for_events<TransferInterruptedEvent>(world.alice));
  world.bob.start();
  world.expect_delivery();
}

TEST(StreamTest, IdleSenderLearnsOfACancellationDuringAnOutage) {
  for (const Duration idle_time : {2s, 700s}) {
    TransferWorld world;
    const auto id = world.alice.get_manager().open_stream("bob", "log", world.get_time()).value();
    world.network.run_for(idle_time);
    world.set_links_down(true);
    ASSERT_THAT(world.bob.get_manager().cancel_transfer(id, world.get_time()), IsOk());
    world.network.run_for(200ms);
    world.set_links_down(false);
    world.network.run_for(10s);
    EXPECT_THAT(list_failures(world.alice), ElementsAre(TransferFailure::kCancelledByPeer));
  }
}

class IdleStreamsTest : public TransferFixture {
 protected:
  /// Opens `count` streams, and writes one byte to each.
  void open_streams(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      ids_.push_back(
          alice.get_manager().open_stream("bob", std::to_string(index), get_time()).value());
      write_byte(ids_.back(), 0);
    }
  }

  void write_byte(TransferId id, std::uint64_t offset) {
    EXPECT_EQ(alice.get_manager().write_stream(id, offset, Bytes{1}, get_time()), 1);
  }

  void expect_received_size(std::uint64_t size) {
    for (const TransferId id : ids_) {
      const auto status = bob.get_manager().get_transfer_status(id, get_time());
      ASSERT_THAT(status, IsOk());
      EXPECT_EQ(status->acknowledged_bytes, size);
    }
  }

  std::vector<TransferId> ids_;
};

TEST_F(IdleStreamsTest, BlockNoFileBeforeOrAfterARestart) {
  open_streams(kMaxActiveTransfersPerPeer);
  create_and_send("map", 1000);
  network.run_for(10s);
  EXPECT_TRUE(has_received("map", 1000));
  restart_device(alice);
  create_and_send("photo", 2000);
  network.run_for(10s);
  EXPECT_TRUE(has_received("photo", 2000));
}

TEST_F(IdleStreamsTest, ContinueAtTheirNextWrite) {
  open_streams(100);
  network.run_for(30s);
  expect_received_size(1);
  const std::size_t start_count = alice.count_events<TransferStartedEvent>();
  network.run_for(20min);
  EXPECT_EQ(alice.count_events<TransferStartedEvent>(), start_count);
  for (const TransferId id : ids_) write_byte(id, 1);
  network.run_for(30s);
  expect_received_size(2);
  bob.kill();
  ASSERT_TRUE(wait_for_events<TransferInterruptedEvent>(alice, ids_.size()));
  for (const TransferId id : ids_) ASSERT_TRUE(alice.get_manager().finish_stream(id, get_time()));
  bob.start();
  EXPECT_TRUE(wait_for_completion(ids_.size()));
  EXPECT_THAT(list_failures(alice), IsEmpty());
  EXPECT_THAT(list_failures(bob), IsEmpty());
}

TEST_F(IdleStreamsTest, ResumeBeforeQueuedFiles) {
  open_streams(kMaxActiveTransfersPerPeer);
  for (int index = 0; index < 300; ++index) create_and_send(std::to_string(index), 1000);
  ASSERT_TRUE(wait_for_completion());
  for (const TransferId id : ids_) write_byte(id, 1);
  network.run_for(2s);
  expect_received_size(2);
  EXPECT_LT(alice.count_events<TransferCompletedEvent>(), 300);
  EXPECT_TRUE(wait_for_completion(300));
}

TEST_F(IdleStreamsTest, CanBeCancelledAtEitherEnd) {
  for (TestDevice* device : {&alice, &bob}) {
    ids_.clear();
    open_streams(40);
    network.run_for(30s);
    for (const TransferId id : ids_) {
      ASSERT_THAT(device->get_manager().cancel_transfer(id, get_time()), IsOk());
    }
    network.run_for(30s);
    EXPECT_THAT(alice.get_manager().list_transfers(get_time()), IsEmpty());
    EXPECT_THAT(bob.get_manager().list_transfers(get_time()), IsEmpty());
    EXPECT_FALSE(alice.is_retaining_peer());
  }
}

class ChangedSpoolTest : public TransferFixture {
 protected:
  /// Starts with 1,000 bytes written to an open stream.
  void SetUp() override {
    ASSERT_EQ(alice.get_manager().write_stream(id_, 0, Bytes(1000, 1), get_time()), 1000);
  }

  void overwrite_spool(TestDevice& device) {
    const std::string path = get_partial_path(device.get_settings().record_directory, id_);
    ASSERT_TRUE(write_durably(device.get_disk(), path, 10, Bytes(10, 2)));
  }

  void finish_stream() {
    ASSERT_TRUE(alice.get_manager().finish_stream(id_, get_time()));
    network.run_for(20s);
  }

  TransferId id_ = alice.get_manager().open_stream("bob", "log", get_time()).value();
};

TEST_F(ChangedSpoolTest, ReceiverReportsTheLossAndGetsTheBytesAgain) {
  network.run_for(2s);
  overwrite_spool(bob);
  finish_stream();
  EXPECT_EQ(bob.count_events<TransferDataLostEvent>(), 1);
  ASSERT_TRUE(bob.get_manager().read_stream(id_, 0, 2000, get_time()));
  ASSERT_TRUE(wait_for_events<StreamDataEvent>(bob));
  EXPECT_EQ(bob.get_events<StreamDataEvent>()[0].data, Bytes(1000, 1));
}

TEST_F(ChangedSpoolTest, IdleSenderLearnsOfALossDuringAnOutage) {
  network.run_for(2s);
  overwrite_spool(bob);
  set_links_down(true);
  ASSERT_TRUE(bob.get_manager().read_stream(id_, 0, 2000, get_time()));
  network.run_for(200ms);
  set_links_down(false);
  ASSERT_TRUE(wait_for_events<StreamDataEvent>(bob, 1, 10s));
  EXPECT_EQ(bob.get_events<StreamDataEvent>()[0].data, Bytes(1000, 1));
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 1);
}

TEST_F(ChangedSpoolTest, SenderFailsInsteadOfCompleting) {
  bob.kill();
  network.run_for(2s);
  overwrite_spool(alice);
  bob.start();
  finish_stream();
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 0);
}

TEST_F(ChangedSpoolTest, RestartedSenderFailsAtItsNextWrite) {
  bob.kill();
  network.run_for(2s);
  overwrite_spool(alice);
  restart_device(alice);
  ASSERT_EQ(alice.get_manager().write_stream(id_, 1000, Bytes(1, 1), get_time()), 1);
  network.run_for(20s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST(StreamTest, FailsAboveTheSizeLimit) {
  StreamWorld world(3'000'000);
  world.bob.kill();
  world.bob.get_settings().max_size_bytes = 2'999'999;
  world.bob.start();
  world.open_stream();
  ASSERT_TRUE(world.wait_for_events<TransferFailedEvent>(world.alice));
  EXPECT_THAT(list_failures(world.alice), ElementsAre(TransferFailure::kSizeLimitExceeded));
  EXPECT_THAT(list_failures(world.bob), ElementsAre(TransferFailure::kSizeLimitExceeded));
}

TEST(StreamTest, DeliversExactlyOnceAfterPowerLossAtEveryDiskOperation) {
  for (const bool crashes_sender : {true, false}) {
    for (std::uint64_t operation_index = 0;; ++operation_index) {
      SCOPED_TRACE(fmt::format("sender {}, operation {}", crashes_sender, operation_index));
      StreamWorld world(200'000);
      TestDevice& victim = crashes_sender ? world.alice : world.bob;
      victim.get_disk().set_operation_limit(operation_index);
      world.open_stream();
      if (!world.network.run_until([&] { return victim.get_disk().is_halted(); }, 30s)) {
        EXPECT_GT(operation_index, 15);
        break;
      }
      victim.get_disk().set_operation_limit(std::nullopt);
      victim.kill();
      victim.get_disk().lose_power(operation_index);
      victim.start();
      if (crashes_sender) world.open_stream();
      world.expect_delivery();
      EXPECT_EQ(world.alice.count_events<TransferDataLostEvent>(), 0);
      if (HasFailure()) return;
    }
  }
}

}  // namespace
}  // namespace roamlink::test
