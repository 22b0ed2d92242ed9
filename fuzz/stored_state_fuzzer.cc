// Edits what a crashed phone or server stored, and restarts it in a running deployment.

#include <map>

#include "roamlink/transfer_manager.h"
#include "support/deployment.h"
#include "support/fuzz_input.h"
#include "transfer/record_file.h"

namespace roamlink::fuzz {
namespace {

void edit_registry_batches(ByteReader& input, Server& server, TimePoint now) {
  std::map<std::uint64_t, Bytes> batches;
  server.disk.load_batches([&](std::uint64_t index, ByteView batch) {
    batches[index].assign(batch.begin(), batch.end());
  });
  while (input.get_remaining_size() > 0) {
    apply_edit(input,
               std::next(batches.begin(), input.read<std::uint8_t>() % batches.size())->second);
  }
  server.disk = MemoryRegistryStorage(Duration::zero());
  for (auto& [index, batch] : batches) {
    server.disk.start_commit({index, std::move(batch)}, now);
    check_success(server.disk.poll_commit(now).value());
  }
}

void edit_cache(ByteReader& input, Phone& phone) {
  const auto& values = phone.cache.get_values();
  const auto& [key, value] = *std::next(values.begin(), input.read<std::uint8_t>() % values.size());
  Bytes edited_value = value;
  apply_edits(input, edited_value);
  phone.cache.store_value(key, edited_value);
}

/// Checksums reject almost all of these edits.
void edit_file(ByteReader& input, VirtualFileSystem& file_system) {
  const std::vector<std::string> paths = file_system.list_paths();
  if (paths.empty()) return;
  const std::string& path = paths[input.read<std::uint8_t>() % paths.size()];
  const VirtualFileSystem::Node* node = file_system.find_node(path);
  if (node == nullptr || node->info.type == FileType::kDirectory) return;
  Bytes bytes(node->content.get_size());
  node->content.read(0, bytes);
  apply_edits(input, bytes);
  SparseContent content;
  content.write(0, bytes);
  file_system.put_file(path, std::move(content));
}

/// Stores records with arbitrary fields under valid checksums.
void edit_transfer_records(ByteReader& input, VirtualFileSystem& file_system) {
  for (LoadedRecord& loaded : load_records(file_system, TransferSettings().record_directory)) {
    TransferRecord& record = loaded.record;
    const auto read_size = [&] {
      return input.read<std::uint64_t>(input.read<std::uint8_t>() % 9);
    };
    const auto read_text = [&] { return std::string(as_string_view(read_chunk(input))); };
    while (input.get_remaining_size() > 0) {
      switch (input.read<std::uint8_t>() % 10) {
        case 0:
          record.direction = input.read<TransferDirection>();
          break;
        case 1:
          record.kind = input.read<TransferKind>();
          break;
        case 2:
          record.phase = input.read<RecordPhase>();
          break;
        case 3:
          record.is_size_final = !record.is_size_final;
          break;
        case 4:
          record.size = read_size();
          break;
        case 5:
          record.acknowledged.size = read_size();
          break;
        case 6:
          record.peer = read_text();
          break;
        case 7:
          record.name = read_text();
          break;
        case 8:
          record.path = read_text();
          break;
        default:
          record.stored_name = read_text();
      }
    }
    std::ignore = loaded.file.save(file_system, record);
  }
}

void run_restart(ByteReader input) {
  Deployment deployment;
  deployment.run_for(150ms);
  deployment.start_workload();
  deployment.run_for(150ms);
  const auto selector = input.read<std::uint8_t>();
  Phone& phone = deployment.phones[selector % 2];
  Server& server = deployment.servers[0];
  phone.core.reset();
  server.registry.reset();
  switch (selector / 2 % 4) {
    case 0:
      edit_registry_batches(input, server, deployment.now);
      break;
    case 1:
      edit_cache(input, phone);
      break;
    case 2:
      edit_file(input, phone.storage.get_file_system());
      break;
    default:
      edit_transfer_records(input, phone.storage.get_file_system());
  }
  deployment.start_phone(phone);
  deployment.start_server(server);
  for (const Duration pause : {0s, 5s}) {
    deployment.now += pause;
    deployment.run_for(250ms);
  }
  std::ignore = phone.core->get_transfers().list_transfers(deployment.now);
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::run_restart(roamlink::ByteReader({data, size}));
  return 0;
}
