#include "transfer/transfer_store.h"

#include <array>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"

namespace roamlink {
namespace {

/// Whole seconds, and their complement as a check.
using UptimeBytes = std::array<std::uint8_t, 2 * sizeof(std::uint32_t)>;

}  // namespace

Duration TransferStore::read_uptime(FileSystem& file_system) const {
  UptimeBytes bytes{};
  std::ignore =
      file_system.open_file(get_uptime_path(), OpenMode::kRead).and_then([&](const auto& file) {
        return read_exactly(*file, 0, bytes);
      });
  ByteReader reader(bytes);
  const auto seconds = reader.read<std::uint32_t>();
  return std::chrono::seconds(reader.read<std::uint32_t>() == ~seconds ? seconds : 0);
}

void TransferStore::save_uptime(FileSystem& file_system) const {
  const auto seconds = static_cast<std::uint32_t>(get_uptime() / std::chrono::seconds(1));
  UptimeBytes bytes{};
  ByteWriter writer(bytes);
  writer.write(seconds);
  writer.write(~seconds);
  std::ignore = write_durably(file_system, get_uptime_path(), 0, bytes);
}

void TransferStore::remove_uptime(FileSystem& file_system) const {
  std::ignore = file_system.remove_file(get_uptime_path());
}

Result<void> TransferStore::prepare_directory(FileSystem& file_system, const std::string& path) {
  const std::scoped_lock lock(directory_mutex_);
  return create_directories(file_system, path);
}

Result<void> TransferStore::create_directories(FileSystem& file_system, const std::string& path) {
  const std::string parent = get_parent_path(path);
  const bool exists = file_system.get_info(path).has_value();
  if (parent == path || (exists && synced_directories_.contains(path))) return {};
  Result<void> result = create_directories(file_system, parent);
  if (result && !exists) {
    result = file_system.create_directory(
        path, path == record_directory_ ? DirectoryAccess::kOwnerOnly : DirectoryAccess::kDefault);
  }
  if (!result && result.error().code != ErrorCode::kAlreadyExists) return result;
  // A killed process may have created an existing directory without a sync, but not in a parent
  // that is unreadable or on a file system that cannot sync.
  if (result = file_system.sync_directory(parent); !result && !exists) return result;
  synced_directories_.insert(path);
  return {};
}

}  // namespace roamlink
