#include <fmt/format.h>

#include "roamlink/transfer_storage.h"
#include "transfer/file_names.h"

namespace roamlink {
namespace {

/// The Directory of a FileSystem that has only operations on paths.
class PathDirectory final : public Directory {
 public:
  PathDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  [[nodiscard]] const std::string& get_path() const override { return path_; }

  Result<FileInfo> get_info(const std::string& name) override {
    return file_system_.get_info(name == "." ? path_ : join_path(path_, name));
  }

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenMode mode) override {
    return file_system_.open_file(join_path(path_, name), mode);
  }

  Result<std::shared_ptr<Directory>> open_subdirectory(const std::string& name) override {
    const std::string path = join_path(path_, name);
    return get_info(name).and_then([&](const FileInfo& info) -> Result<std::shared_ptr<Directory>> {
      if (info.type == FileType::kDirectory) {
        return std::make_shared<PathDirectory>(file_system_, path);
      }
      return make_error(ErrorCode::kAlreadyExists, fmt::format("{} is not a directory", path));
    });
  }

  Result<void> create_subdirectory(const std::string& name) override {
    return file_system_.create_directory(join_path(path_, name), DirectoryAccess::kDefault);
  }

  Result<void> rename_file(const std::string& name, Directory& target,
                           const std::string& target_name) override {
    return file_system_.rename_file(join_path(path_, name),
                                    join_path(target.get_path(), target_name));
  }

  Result<void> link_file(const std::string& /*name*/, const std::string& /*link_name*/) override {
    return make_error(ErrorCode::kUnavailable, fmt::format("{} has no hard links", path_));
  }

  Result<void> remove_file(const std::string& name) override {
    return file_system_.remove_file(join_path(path_, name));
  }

  Result<void> sync() override { return file_system_.sync_directory(path_); }

  [[nodiscard]] bool is_mount_point() override {
    return get_mount_depth() != file_system_.get_mount_depth(get_parent_path(path_));
  }

  std::optional<std::uint16_t> get_mount_depth() override {
    return file_system_.get_mount_depth(path_);
  }

 private:
  FileSystem& file_system_;
  std::string path_;
};

}  // namespace

Result<std::shared_ptr<Directory>> FileSystem::open_directory(const std::string& path) {
  return get_info(path).map([&](const FileInfo& /*info*/) -> std::shared_ptr<Directory> {
    return std::make_shared<PathDirectory>(*this, path);
  });
}

}  // namespace roamlink
