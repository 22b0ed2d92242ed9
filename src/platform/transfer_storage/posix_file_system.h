#pragma once

#include <memory>

#include "roamlink/transfer_storage.h"

namespace roamlink {

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<FileInfo> get_info(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<std::shared_ptr<Directory>> open_directory(const std::string& path) override;
  Result<void> create_directory(const std::string& path, DirectoryAccess access) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<void> sync_file_system(const std::string& directory) override;
  Result<void> replace_file(const std::string& source, const std::string& target) override;
  Result<void> rename_file(const std::string& source, const std::string& target) override;
  Result<void> remove_file(const std::string& path) override;
  Result<std::uint64_t> get_free_bytes(const std::string& directory) override;
  std::uint64_t get_mount_id(const std::string& directory) override;
  bool has_atomic_rename(const std::string& directory) override;
  std::optional<std::uint16_t> get_mount_depth(const std::string& directory) override;

 private:
  /// Each file that keeps its descriptor has a copy.
  std::shared_ptr<void> descriptor_token_ = std::make_shared<char>();
};

}  // namespace roamlink
