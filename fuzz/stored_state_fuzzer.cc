// Edits what phones and servers had stored when all of them crashed, and starts them again. Every
// checksum and signature is valid, so the edits reach the code that uses the stored values.

#include "roamlink/transfer_manager.h"
#include "support/deployment.h"
#include "support/fuzz_input.h"

namespace roamlink::fuzz {
namespace {

enum class ItemKind : std::uint8_t { kRegistryBatch, kCacheValue, kFile, kDirectory };

struct StoredItem {
  ItemKind kind{};
  std::size_t owner_index = 0;  ///< Of a server for a batch, otherwise of a phone.
  std::string key;
  Bytes content;
};
using Snapshot = std::vector<StoredItem>;

void append_phone_items(Phone& phone, std::size_t index, Snapshot& snapshot) {
  for (const auto& [key, value] : phone.cache.get_values()) {
    snapshot.push_back({ItemKind::kCacheValue, index, key, value});
  }
  for (const auto& [path, node] : phone.storage.get_file_system().take_snapshot()) {
    Bytes content(node.content.get_size());
    node.content.read(0, content);
    const bool is_file = node.info.type == FileType::kRegular;
    snapshot.push_back({is_file ? ItemKind::kFile : ItemKind::kDirectory, index, path, content});
  }
}

Snapshot take_snapshot(Deployment& deployment) {
  Snapshot snapshot;
  for (std::size_t index = 0; index < deployment.servers.size(); ++index) {
    MemoryRegistryStorage(deployment.servers[index].disk)
        .load_batches([&](std::uint64_t batch_index, ByteView batch) {
          snapshot.push_back({ItemKind::kRegistryBatch, index, std::to_string(batch_index),
                              Bytes(batch.begin(), batch.end())});
        });
  }
  for (std::size_t index = 0; index < deployment.phones.size(); ++index) {
    append_phone_items(deployment.phones[index], index, snapshot);
  }
  return snapshot;
}

/// Returns the stored state at each phase of the workload, until its transfers are confirmed.
std::vector<Snapshot> record_snapshots() {
  std::vector<Snapshot> snapshots;
  Deployment deployment;
  deployment.run_for(150ms);
  deployment.start_workload();
  for (int count = 0; count < 32; ++count) {
    deployment.run_for(30ms);
    snapshots.push_back(take_snapshot(deployment));
  }
  return snapshots;
}

void restore_item(const StoredItem& item, Deployment& deployment) {
  Phone& phone = deployment.phones[item.owner_index];
  MemoryRegistryStorage& disk = deployment.servers[item.owner_index].disk;
  VirtualFileSystem& file_system = phone.storage.get_file_system();
  SparseContent content;
  switch (item.kind) {
    case ItemKind::kRegistryBatch:
      disk.start_commit({std::stoull(item.key), item.content}, kDistantPast);
      return check_success(disk.poll_commit(deployment.now).value());
    case ItemKind::kCacheValue:
      return phone.cache.store_value(item.key, item.content);
    case ItemKind::kFile:
      content.write(0, item.content);
      file_system.put_file(item.key, std::move(content));
      return file_system.set_modification_stamp(item.key, kSourceStamp);
    case ItemKind::kDirectory:
      std::ignore = file_system.create_directory(item.key, DirectoryAccess::kDefault);
  }
}

/// Selects the kind first, because registry batches outnumber the other items.
void edit_item(ByteReader& input, Snapshot& snapshot) {
  const auto kind = static_cast<ItemKind>(input.read<std::uint8_t>() % 3);
  std::vector<StoredItem*> items;
  for (StoredItem& item : snapshot) {
    if (item.kind == kind) items.push_back(&item);
  }
  StoredItem& item = *items[input.read<std::uint8_t>() % items.size()];
  apply_edit(input, item.content);
}

void run_restart(ByteReader input) {
  constexpr int kMaxEditCount = 24;
  static const std::vector<Snapshot> snapshots = record_snapshots();
  Snapshot snapshot = snapshots[input.read<std::uint8_t>() % snapshots.size()];
  const Duration pause = input.read<std::uint8_t>() % 2 == 0 ? 5s : 200h;  // Transfers expire.
  for (int count = 0; count < kMaxEditCount && input.get_remaining_size() > 0; ++count) {
    edit_item(input, snapshot);
  }
  Deployment deployment([&](Deployment& stopped) {
    for (const StoredItem& item : snapshot) restore_item(item, stopped);
  });
  deployment.run_for(250ms);
  deployment.now += pause;
  deployment.run_for(50ms);
  for (Phone& phone : deployment.phones) {
    std::ignore = phone.core->get_transfers().list_transfers(deployment.now);
  }
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::run_restart(roamlink::ByteReader({data, size}));
  return 0;
}
