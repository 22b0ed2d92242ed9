#include "transfer/final_path.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"

namespace roamlink {
namespace {

/// The most alternatives that are tried for one name.
constexpr unsigned kMaxCollisionCount = 100'000;

/// Calls `claim_path` with each stored name of `component`, and returns the path that it accepts.
Result<std::string> try_stored_names(FileSystem& file_system, const std::string& directory,
                                     std::string_view component, const EntryCreator& claim_path) {
  std::size_t form_index = 0;
  const auto read_directory_inode = [&] {
    return file_system.get_info(directory).value_or(FileInfo()).inode;
  };
  const std::uint64_t inode = read_directory_inode();
  for (unsigned collision_count = 0; collision_count < kMaxCollisionCount;) {
    std::string path =
        fmt::format("{}/{}", directory,
                    make_stored_name(component, kNameForms.at(form_index), collision_count));
    const Result<void> result = claim_path(path);
    if (result) return path;
    if (result.error().code == ErrorCode::kAlreadyExists) {
      ++collision_count;
    } else if (result.error().code == ErrorCode::kInvalidArgument &&
               (read_directory_inode() != inode ||
                !check_existence(file_system, directory).value_or(true))) {
      // A missing directory gives the same error as a name that is not permitted.
      return make_error(ErrorCode::kNotFound, fmt::format("{} was moved or removed", directory));
    } else if (result.error().code == ErrorCode::kInvalidArgument &&
               ++form_index < kNameForms.size()) {
      collision_count = 0;
    } else {
      return tl::unexpected(result.error());
    }
  }
  return make_error(ErrorCode::kIo, fmt::format("{} already has {} entries named like {}",
                                                directory, kMaxCollisionCount, component));
}

Result<void> create_or_find_directory(FileSystem& file_system, const std::string& path) {
  const auto is_directory = [&] {
    const Result<FileInfo> info = file_system.get_info(path);
    return info && info->type == FileType::kDirectory;
  };
  const Result<void> created = file_system.create_directory(path, DirectoryAccess::kDefault);
  return created || is_directory() ? Result<void>() : created;
}

}  // namespace

Result<std::string> create_stored_directories(FileSystem& file_system, std::string root,
                                              std::string_view name) {
  const std::vector<std::string> components =
      absl::StrSplit(std::string(name), '/', absl::SkipEmpty());
  for (const std::string& component : components) {
    auto path = try_stored_names(file_system, root, component,
                                 std::bind_front(create_or_find_directory, std::ref(file_system)));
    if (!path) return path;
    // An existing directory is synced too, because its creator may not have done so yet.
    if (auto synced = file_system.sync_directory(root); !synced)
      return tl::unexpected(synced.error());
    root = std::move(*path);
  }
  return root;
}

Result<void> create_stored_file(FileSystem& file_system, const std::string& directory,
                                std::string_view component, const EntryCreator& create_entry) {
  return try_stored_names(file_system, directory, component,
                          [&](const std::string& path) -> Result<void> {
                            const Result<FileInfo> info = file_system.get_info(path);
                            if (info) return make_error(ErrorCode::kAlreadyExists, path);
                            return info.error().code == ErrorCode::kNotFound
                                       ? create_entry(path)
                                       : tl::unexpected(info.error());
                          })
      .map([](const std::string& /*path*/) {});
}

}  // namespace roamlink
