// Migrates arbitrary transfer files of earlier releases. A second load must return as many
// records as the first.

#include <cstdlib>

#include "support/fuzz_input.h"
#include "transfer/transfer_store.h"
#include "virtual_storage/virtual_file_system.h"

namespace roamlink::fuzz {
namespace {

void run_migration(ByteReader input) {
  constexpr std::array kSuffixes{".transfer", ".transfer.new", ".undo", "-0.marker", "-0.marker."};
  VirtualFileSystem disk;
  while (input.is_valid() && input.get_remaining_size() > 0) {
    const auto selector = input.read<std::uint8_t>();
    const std::string_view suffix = kSuffixes.at(selector % kSuffixes.size());
    // An undo log starts with the size of its first slot.
    const std::string_view header = suffix == ".undo" ? "\1\1RLTR\1" : "RLTR\1";
    const ByteView bytes = input.read_bytes(input.read<std::uint8_t>());
    std::string name = to_string(static_cast<TransferId>(selector >> 6)) + std::string(suffix);
    if (suffix.ends_with('.')) name += escape_transfer_name(as_string_view(bytes));
    std::erase(name, '/');
    SparseContent content;
    content.write(0, as_byte_view(header));
    content.write(header.size(), bytes);
    content.resize(1024);
    disk.put_file("/transfers/" + name, std::move(content));
  }
  const auto count_records = [&] {
    return TransferStore("/transfers").load_rows(disk).value().records.size();
  };
  const std::size_t migrated_count = count_records();
  if (count_records() != migrated_count) std::abort();
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::run_migration(roamlink::ByteReader({data, size}));
  return 0;
}
