#include <fmt/format.h>

#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kName = "survey/map.png";
constexpr std::uint64_t kFileSize = 300'000;
/// Seed 0 drops all unsynced changes; the others keep, drop or tear each one.
constexpr std::uint64_t kPowerLossSeedCount = 6;

enum class Fault { kKill, kPowerLoss, kKillThenPowerLoss };

struct CrashCase {
  bool crashes_sender;
  Fault fault;
};

std::ostream& operator<<(std::ostream& stream, const CrashCase& crash_case) {
  constexpr std::array kFaultNames{"Kill", "PowerLoss", "KillThenPowerLoss"};
  return stream << (crash_case.crashes_sender ? "Sender" : "Receiver")
                << kFaultNames.at(to_underlying(crash_case.fault));
}

/// Sends one file while one device crashes before a given disk operation. The applications behave
/// like the programs: the sender submits the file again until it has seen the completion, and both
/// confirm what they have seen.
class CrashRun : public TransferWorld {
 public:
  CrashRun(const CrashCase& crash_case, std::uint64_t seed)
      : fault_(crash_case.fault), seed_(seed), victim_(crash_case.crashes_sender ? alice : bob) {
    bob.set_event_handler([this](const TransferEvent& event) {
      if (const auto* received = std::get_if<FileReceivedEvent>(&event)) handle_file(*received);
    });
    create_source(kName, kFileSize);
  }

  /// Returns false if the transfer needs fewer than `operation_index` disk operations.
  bool run(std::uint64_t operation_index) {
    VirtualFileSystem& disk = victim_.get_disk();
    disk.set_operation_limit(operation_index);
    send_file(kName);
    run_applications([&] { return disk.is_halted(); });
    if (!disk.is_halted()) return false;
    disk.set_operation_limit(std::nullopt);
    restart_victim(fault_ == Fault::kPowerLoss);
    if (fault_ == Fault::kKillThenPowerLoss) {
      // The restarted process may have reported state that its predecessor never synced.
      network.run_for(seed_ * 150ms);
      restart_victim(/*loses_power=*/true);
    }
    run_applications([] { return false; });
    return true;
  }

  void check_outcome() {
    EXPECT_GE(alice.count_events<TransferCompletedEvent>(), 1);
    EXPECT_TRUE(has_received(kName, kFileSize));
    EXPECT_THAT(list_inbox(), ElementsAre("survey"));
    EXPECT_THAT(bob.get_disk().list_directory("/inbox/survey").value(), ElementsAre("map.png"));
    EXPECT_EQ(received_ids_.size(), 1);
    EXPECT_THAT(list_failures(alice), IsEmpty());
    EXPECT_THAT(list_failures(bob), IsEmpty());
    EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 0);

    EXPECT_THAT(alice.get_manager().list_transfers(get_time()), IsEmpty());
    EXPECT_THAT(bob.get_manager().list_transfers(get_time()), IsEmpty());
  }

 private:
  void handle_file(const FileReceivedEvent& event) {
    EXPECT_TRUE(has_received(kName, kFileSize));
    received_ids_.insert(event.transfer);
    EXPECT_TRUE(bob.get_manager().confirm_transfer(event.transfer, get_time()));
  }

  void run_applications(const std::function<bool()>& should_stop) {
    network.run_until(
        [&] {
          const auto completions = alice.get_events<TransferCompletedEvent>();
          for (; confirmed_count_ < completions.size(); ++confirmed_count_) {
            std::ignore =
                alice.get_manager().confirm_transfer(completions.back().transfer, get_time());
          }
          return should_stop();
        },
        30s);
  }

  void restart_victim(bool loses_power) {
    victim_.kill();
    if (loses_power) victim_.get_disk().lose_power(seed_);
    victim_.start();
    if (&victim_ == &alice && alice.count_events<TransferCompletedEvent>() == 0) send_file(kName);
  }

  Fault fault_;
  std::uint64_t seed_;
  TestDevice& victim_;
  std::set<TransferId> received_ids_;
  std::size_t confirmed_count_ = 0;
};

class CrashPointTest : public testing::TestWithParam<CrashCase> {};

TEST_P(CrashPointTest, DeliversExactlyOnceAfterCrashAtEveryDiskOperation) {
  const std::uint64_t seed_count = GetParam().fault == Fault::kKill ? 1 : kPowerLossSeedCount;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    std::uint64_t operation_index = 0;
    for (;; ++operation_index) {
      SCOPED_TRACE(fmt::format("operation {}, power loss seed {}", operation_index, seed));
      CrashRun run(GetParam(), seed);
      if (!run.run(operation_index)) break;
      run.check_outcome();
      if (HasFailure()) return;
    }
    EXPECT_GT(operation_index, 15);
    RecordProperty("crash_point_count", static_cast<int>(operation_index));
  }
}

INSTANTIATE_TEST_SUITE_P(BothEnds, CrashPointTest,
                         testing::Values(CrashCase{true, Fault::kKill},
                                         CrashCase{true, Fault::kPowerLoss},
                                         CrashCase{true, Fault::kKillThenPowerLoss},
                                         CrashCase{false, Fault::kKill},
                                         CrashCase{false, Fault::kPowerLoss},
                                         CrashCase{false, Fault::kKillThenPowerLoss}),
                         testing::PrintToStringParamName());

TEST(RandomFaultTest, DeliversEveryFileExactlyOnce) {
  constexpr std::size_t kFileCount = 6;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TransferWorld world(seed);
    SeededRandom random(seed);
    for (TestLink* link : {&world.wifi, &world.wifi_reverse, &world.lte, &world.lte_reverse}) {
      link->loss_ratio = static_cast<double>(random() % 15) / 100;
    }
    const auto get_size = [&](std::size_t index) { return index * index * 40'000 + seed; };
    const auto send_files = [&] {
      for (std::size_t index = 0; index < kFileCount; ++index)
        world.send_file(std::to_string(index));
    };
    for (std::size_t index = 0; index < kFileCount; ++index) {
      world.create_source(std::to_string(index), get_size(index));
    }
    for (int fault_count = 0; fault_count < 12; ++fault_count) {
      send_files();
      world.network.run_for(random() % 700 * 1ms);
      TestDevice& victim = random() % 2 == 0 ? world.alice : world.bob;
      if (random() % 4 == 0) world.wifi.is_down = !world.wifi.is_down;
      if (random() % 4 == 0) world.alice.disconnect(world.bob);
      if (random() % 3 == 0) continue;
      victim.get_disk().set_operation_limit(victim.get_disk().get_operation_count() + random() % 8);
      world.network.run_until([&] { return victim.get_disk().is_halted(); }, 300ms);
      victim.get_disk().set_operation_limit(std::nullopt);
      victim.kill();
      if (random() % 2 == 0) victim.get_disk().lose_power(random());
      victim.start();
    }
    send_files();
    world.network.run_for(120s);

    EXPECT_EQ(world.list_inbox().size(), kFileCount);
    for (std::size_t index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(world.has_received(std::to_string(index), get_size(index)));
    }
    const auto statuses = world.alice.get_manager().list_transfers(world.get_time());
    EXPECT_EQ(std::ranges::count(statuses, TransferState::kCompleted, &TransferStatus::state),
              kFileCount);
    EXPECT_EQ(world.alice.count_events<TransferDataLostEvent>(), 0);
    EXPECT_THAT(list_failures(world.bob), IsEmpty());
    if (HasFailure()) return;
  }
}

}  // namespace
}  // namespace roamlink::test
