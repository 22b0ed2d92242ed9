#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "transfer/directory_chain.h"
#include "transfer/transfer_error.h"
#include "transfer/transfer_store.h"

namespace roamlink {

/// A step is repeated this often if another program moves or removes a directory during it.
inline constexpr unsigned kMaxDirectoryAttemptCount = 100;

/// Opens the directories into which transfers are received, unless they only stand in for a file
/// system that is not mounted. All methods block. Thread-safe.
///
/// A receive directory on a mount, and a mount below it, gets an identity file. The device stores
/// that identity with the depth of the mount. A directory without the file is a replacement, and
/// gets the file, if a file system is mounted at that depth or deeper. Otherwise a later mount
/// would hide what is stored there.
class ReceiveDirectory {
 public:
  explicit ReceiveDirectory(std::shared_ptr<TransferStore> store) : store_(std::move(store)) {}

  /// Creates `path` and stores its identity, so that it is known before the first transfer.
  void register_directory(FileSystem& file_system, const std::string& path);

  /// Fails with TransferError::is_mount_missing if a mount along `relative_path` of the receive
  /// directory `path` is missing.
  [[nodiscard]] TransferResult<void> check_mounts(FileSystem& file_system, const std::string& path,
                                                  const std::string& relative_path) const;

  enum class Subdirectories : std::uint8_t { kExisting, kAll };
  /// Opens the receive directory `path`, which it creates if necessary, and below it the
  /// directories of the transfer name `name`. Stores their identities. Fails as `check_mounts`
  /// does.
  TransferResult<DirectoryChain> open_destination(FileSystem& file_system, const std::string& path,
                                                  std::string_view name,
                                                  Subdirectories subdirectories);

  /// Returns the receive directory `path` and the known mounts below it. Does not block.
  [[nodiscard]] std::vector<std::string> list_staging_paths(const std::string& path) const;

  /// Returns `directory`, or the same one as another transfer holds it, to save a descriptor.
  std::shared_ptr<Directory> share_directory(std::shared_ptr<Directory> directory);

 private:
  [[nodiscard]] DirectoryIdentity make_identity(const std::string& path, std::uint16_t depth) const;
  Result<void> store_identities(FileSystem& file_system, const DirectoryChain& chain);
  Result<void> store_identity(FileSystem& file_system, Directory& directory);

  std::shared_ptr<TransferStore> store_;
  std::mutex identity_mutex_;
  std::mutex shared_directory_mutex_;
  /// By path. No directory stays open without a transfer, because that would prevent an unmount.
  std::map<std::string, std::weak_ptr<Directory>> shared_directories_;
};

}  // namespace roamlink
