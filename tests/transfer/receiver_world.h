#pragma once

#include "support/result_matchers.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {

/// A TransferWorld for faults of Bob's storage.
class ReceiverWorld : public TransferWorld {
 public:
  static constexpr std::uint64_t kFileSize = 600'000;

  ReceiverWorld() { checks_progress = false; }

  /// Sends "map", and stops Bob when a part of it is acknowledged.
  TransferId interrupt_transfer() {
    const TransferId id = create_and_send("map", kFileSize);
    EXPECT_TRUE(wait_for_progress(1));
    bob.kill();
    return id;
  }

  /// Kills Bob before his `operation_index`th next disk operation. Returns false if none comes.
  bool crash_receiver(std::uint64_t operation_index) {
    VirtualFileSystem& disk = bob.get_disk();
    disk.set_operation_limit(disk.get_operation_count() + operation_index);
    const bool is_halted = network.run_until([&] { return disk.is_halted(); }, 20s);
    disk.set_operation_limit(std::nullopt);
    bob.kill();
    return is_halted;
  }

  /// Moves Bob's directory `source` with its entries, also between mounts, as another program
  /// would.
  void move_directory(const std::string& source, const std::string& target) {
    VirtualFileSystem& disk = bob.get_disk();
    for (const std::string& path : disk.list_paths()) {
      if (!(path + "/").starts_with(source + "/")) continue;
      EXPECT_THAT(disk.replace_file(path, target + path.substr(source.size())), IsOk());
    }
  }

  void confirm_received_files() {
    for (const FileReceivedEvent& event : bob.get_events<FileReceivedEvent>()) {
      std::ignore = bob.get_manager().confirm_transfer(event.transfer, get_time());
    }
  }

  std::vector<std::string> list_records() { return list_stored_items(bob); }
};

}  // namespace roamlink::test
