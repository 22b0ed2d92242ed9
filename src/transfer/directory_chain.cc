#include "transfer/directory_chain.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "transfer/file_names.h"

namespace roamlink {
namespace {

/// The most alternatives that are tried for one name.
constexpr unsigned kMaxCollisionCount = 100'000;

std::vector<std::string> split_path(std::string_view path) {
  return absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
}

/// Calls `claim_name` with each stored name of `component` until one is accepted.
Result<void> try_stored_names(const Directory& directory, std::string_view component,
                              const EntryCreator& claim_name) {
  std::size_t form_index = 0;
  for (unsigned collision_count = 0; collision_count < kMaxCollisionCount;) {
    Result<void> result =
        claim_name(make_stored_name(component, kNameForms.at(form_index), collision_count));
    if (result) return result;
    if (result.error().code == ErrorCode::kAlreadyExists) {
      ++collision_count;
    } else if (result.error().code == ErrorCode::kInvalidArgument &&
               ++form_index < kNameForms.size()) {
      collision_count = 0;
    } else {
      return result;
    }
  }
  return make_error(ErrorCode::kIo,
                    fmt::format("{} already has {} entries named like {}", directory.get_path(),
                                kMaxCollisionCount, component));
}

}  // namespace

Result<DirectoryChain> DirectoryChain::open(FileSystem& file_system, const std::string& root,
                                            std::string_view relative_path) {
  Result<std::shared_ptr<Directory>> directory = file_system.open_directory(root);
  if (!directory) return tl::unexpected(directory.error());
  DirectoryChain chain(std::move(*directory));
  for (const std::string& name : split_path(relative_path)) {
    const Result<void> opened = chain.open_subdirectory(name);
    if (opened) continue;
    const ErrorCode code = opened.error().code;
    if (code == ErrorCode::kNotFound || code == ErrorCode::kAlreadyExists ||
        code == ErrorCode::kInvalidArgument) {
      break;
    }
    return tl::unexpected(opened.error());
  }
  return chain;
}

Result<void> DirectoryChain::open_subdirectory(const std::string& name) {
  return get_last_directory().open_subdirectory(name).map(
      [&](std::shared_ptr<Directory> directory) {
        if (directory->is_mount_point()) staging_index_ = directories_.size();
        directories_.push_back(std::move(directory));
        relative_path_ = join_path(relative_path_, name);
      });
}

Result<void> DirectoryChain::create_subdirectories(std::string_view name) {
  for (const std::string& component : split_path(name)) {
    Directory& parent = get_last_directory();
    const auto open_or_create = [&](const std::string& stored_name) {
      Result<void> opened = open_subdirectory(stored_name);
      if (opened || opened.error().code != ErrorCode::kNotFound) return opened;
      Result<void> created = parent.create_subdirectory(stored_name);
      if (!created && created.error().code != ErrorCode::kAlreadyExists) return created;
      return open_subdirectory(stored_name);
    };
    // An existing directory is synced too, because its creator may not have done so yet.
    Result<void> result = try_stored_names(parent, component, open_or_create).and_then([&] {
      const bool is_skipped = get_staging_directory().get() == &parent ||
                              get_staging_directory() == directories_.back();
      return is_skipped ? Result<void>() : parent.sync();
    });
    if (!result) return result;
  }
  return {};
}

Result<std::shared_ptr<Directory>> DirectoryChain::find_entry(const std::string& name) const {
  for (std::size_t index = directories_.size(); index-- > 0;) {
    const Result<bool> exists = check_existence(*directories_[index], name);
    if (!exists) return tl::unexpected(exists.error());
    if (*exists) return directories_[index];
  }
  return nullptr;
}

bool DirectoryChain::is_at_its_path(FileSystem& file_system) const {
  const auto current = file_system.open_directory(get_last_directory().get_path());
  return current && is_same_directory(**current, get_last_directory());
}

bool is_same_directory(Directory& first, Directory& second) {
  if (&first == &second) return true;
  if (first.get_path() != second.get_path()) return false;
  const Result<FileInfo> first_info = first.get_info(".");
  const Result<FileInfo> second_info = second.get_info(".");
  return first_info && second_info && first_info->device == second_info->device &&
         first_info->inode == second_info->inode;
}

Result<bool> check_existence(Directory& directory, const std::string& name) {
  const Result<FileInfo> info = directory.get_info(name);
  if (info || info.error().code == ErrorCode::kNotFound) return info.has_value();
  return tl::unexpected(info.error());
}

Result<bool> remove_if_present(Directory& directory, const std::string& name) {
  const Result<void> removed = directory.remove_file(name);
  // A read-only file system gives the same error for a missing file.
  if (!removed && !check_existence(directory, name).value_or(true)) return false;
  return removed.map([] { return true; });
}

Result<void> create_stored_file(Directory& directory, std::string_view component,
                                const EntryCreator& create_entry) {
  return try_stored_names(directory, component, [&](const std::string& name) {
    return check_existence(directory, name).and_then([&](bool exists) -> Result<void> {
      if (exists) return make_error(ErrorCode::kAlreadyExists, name);
      return create_entry(name);
    });
  });
}

std::string get_preferred_path(std::string_view name) {
  std::string path;
  for (const std::string& component : split_path(name)) {
    path = join_path(path, make_stored_name(component, NameForm::kOriginal, 0));
  }
  return path;
}

}  // namespace roamlink
