#include "transfer/receive_directory.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

std::string get_identity_name(const DirectoryIdentity& identity) {
  return fmt::format("{}{:016x}.identity", kPartialFilePrefix, identity.id);
}

/// Returns whether `path` is `directory` or below it.
bool is_within(const std::string& path, const std::string& directory) {
  return (path + "/").starts_with(directory + "/");
}

}  // namespace

void ReceiveDirectory::register_directory(FileSystem& file_system, const std::string& path) {
  if (!check_mounts(file_system, path, "")) return;
  const std::uint16_t depth = find_mount_depth(file_system, path);
  {
    // The mount is expected from now on, even if it is read-only or full.
    const std::scoped_lock lock(identity_mutex_);
    const std::string root = normalize_path(path);
    if (depth > 0 && !store_->get_directory_identities().contains(root) &&
        !store_->save_directory_identity(file_system, make_identity(root, depth))) {
      return;
    }
  }
  std::ignore = open_destination(file_system, path, "", Subdirectories::kExisting);
}

TransferResult<void> ReceiveDirectory::check_mounts(FileSystem& file_system,
                                                    const std::string& path,
                                                    const std::string& relative_path) const {
  const std::string root = normalize_path(path);
  const std::string destination = root + "/" + relative_path;
  for (const auto& [directory, identity] : store_->get_directory_identities()) {
    if (identity.mount_depth == 0 || !is_within(directory, root) ||
        !is_within(destination, directory)) {
      continue;
    }
    const std::string identity_path =
        path + directory.substr(root.size()) + "/" + get_identity_name(identity);
    const Result<bool> has_identity = check_existence(file_system, identity_path);
    if (!has_identity) return tl::unexpected(to_receiver_error(has_identity.error()));
    if (*has_identity ||
        find_mount_depth(file_system, get_parent_path(identity_path)) >= identity.mount_depth) {
      continue;
    }
    return tl::unexpected(TransferError{.reason = TransferFailure::kReceiverIoError,
                                        .detail = fmt::format("{} is missing", identity_path),
                                        .is_mount_missing = true});
  }
  return {};
}

TransferResult<DirectoryChain> ReceiveDirectory::open_destination(FileSystem& file_system,
                                                                  const std::string& path,
                                                                  std::string_view name,
                                                                  Subdirectories subdirectories) {
  const std::string preferred_path = get_preferred_path(name);
  const bool creates_all = subdirectories == Subdirectories::kAll;
  const auto open_chain = [&] {
    Result<DirectoryChain> chain = store_->prepare_directory(file_system, path).and_then([&] {
      return DirectoryChain::open(file_system, path, creates_all ? "" : preferred_path);
    });
    if (!chain) return chain;
    // A mount can vanish after `check_mounts`, so the open directories decide.
    return (creates_all ? chain->create_subdirectories(name) : Result<void>())
        .and_then([&] { return store_identities(file_system, *chain); })
        .and_then([&] { return std::move(chain); });
  };
  for (unsigned attempt_count = 1;; ++attempt_count) {
    if (auto mounted = check_mounts(file_system, path, preferred_path); !mounted) {
      return tl::unexpected(mounted.error());
    }
    Result<DirectoryChain> chain = open_chain();
    if (chain || chain.error().code != ErrorCode::kNotFound ||
        attempt_count == kMaxDirectoryAttemptCount) {
      return std::move(chain).map_error(to_receiver_error);
    }
  }
}

DirectoryIdentity ReceiveDirectory::make_identity(const std::string& path,
                                                  std::uint16_t depth) const {
  // With the depth in the id, a directory below a mount never has the identity of that mount.
  const std::string key = fmt::format("{}\n{}\n{}", store_->get_record_directory(), path, depth);
  return {path, XXH3_64bits(key.data(), key.size()), depth};
}

Result<void> ReceiveDirectory::store_identities(FileSystem& file_system,
                                                const DirectoryChain& chain) {
  const auto identities = store_->get_directory_identities();
  const std::shared_ptr<Directory>& root = chain.get_directories().front();
  for (const std::shared_ptr<Directory>& directory : chain.get_directories()) {
    if (directory != root && directory != chain.get_staging_directory() &&
        !identities.contains(normalize_path(directory->get_path()))) {
      continue;
    }
    if (auto stored = store_identity(file_system, *directory); !stored) return stored;
  }
  return {};
}

Result<void> ReceiveDirectory::store_identity(FileSystem& file_system, Directory& directory) {
  const std::optional<std::uint16_t> depth = directory.get_mount_depth();
  if (!depth) return {};
  const std::string path = normalize_path(directory.get_path());
  const std::scoped_lock lock(identity_mutex_);
  const DirectoryIdentity former = store_->get_directory_identities()[path];
  // The root file system cannot be missing, so a directory there needs no identity file.
  if (*depth == 0 && former.mount_depth == 0) return {};
  const Result<bool> has_former = check_existence(directory, get_identity_name(former));
  if (!has_former) return tl::unexpected(has_former.error());
  if (*has_former && *depth == former.mount_depth) return {};
  if (!*has_former && *depth < former.mount_depth) {
    return make_error(ErrorCode::kNotFound, fmt::format("{} was unmounted", path));
  }
  const DirectoryIdentity identity = make_identity(path, *depth);
  Result<void> result;
  if (*depth > 0) {
    result = directory.open_file(get_identity_name(identity), OpenMode::kWrite)
                 .and_then([&](const auto& /*file*/) { return directory.sync(); });
  }
  if (identity.id == former.id) return result;
  return result.and_then([&] { return store_->save_directory_identity(file_system, identity); })
      .map([&] {
        if (directory.remove_file(get_identity_name(former))) std::ignore = directory.sync();
      });
}

std::shared_ptr<Directory> ReceiveDirectory::share_directory(std::shared_ptr<Directory> directory) {
  std::unique_lock lock(shared_directory_mutex_);
  std::shared_ptr<Directory> shared = shared_directories_[directory->get_path()].lock();
  lock.unlock();
  if (shared && is_same_directory(*shared, *directory)) return shared;
  lock.lock();
  shared_directories_[directory->get_path()] = directory;
  return directory;
}

std::vector<std::string> ReceiveDirectory::list_staging_paths(const std::string& path) const {
  const std::string root = normalize_path(path);
  std::vector<std::string> paths{path};
  for (const auto& [directory, identity] : store_->get_directory_identities()) {
    if (directory != root && is_within(directory, root)) paths.push_back(directory);
  }
  return paths;
}

}  // namespace roamlink
