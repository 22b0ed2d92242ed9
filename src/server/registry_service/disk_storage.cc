#include "server/registry_service/disk_storage.h"

#include <pthread.h>

#include <utility>

#include "crypto/pool_map.h"
#include "platform/state/file_io.h"

namespace roamlink {
namespace {

constexpr std::chrono::milliseconds kMapCopyRetryInterval{500};

}  // namespace

Result<std::unique_ptr<DiskStorage>> DiskStorage::open(const std::filesystem::path& data_directory,
                                                       const std::filesystem::path& pool_map_path) {
  auto storage = std::make_unique<DiskStorage>(data_directory / "registry.db");
  storage->pool_map_path_ = pool_map_path;
  Result<void> result =
      create_private_directories(data_directory).and_then([&] { return storage->read_database(); });
  if (!result && result.error().code == ErrorCode::kCorruptData) {
    storage->damage_ = result.error().message;
    result = storage->replace_damaged_database();
  }
  if (!result && result.error().code == ErrorCode::kUnsupportedVersion) {
    return tl::unexpected(result.error());
  }
  // A commit would overwrite the batches that were not read. A full disk may have none.
  std::error_code size_error;
  const bool has_unread_batches = std::filesystem::file_size(storage->path_, size_error) > 0 &&
                                  !size_error && storage->damage_.empty();
  if (!result && (result.error().code != ErrorCode::kLimitExceeded || has_unread_batches)) {
    storage->read_error_ = result.error();
    storage->loaded_batches_.clear();
    storage->database_.reset();
  }
  storage->thread_ = std::jthread(std::bind_front(&DiskStorage::run_commits, storage.get()));
  return storage;
}

Result<void> DiskStorage::read_database() {
  return open_database().and_then([&] {
    return database_->load_batches([&](std::uint64_t index, ByteView batch) {
      loaded_batches_[index].assign(batch.begin(), batch.end());
    });
  });
}

Result<void> DiskStorage::replace_damaged_database() {
  database_.reset();
  for (const char* suffix : {"-wal", ""}) {
    const std::string name = path_.string() + suffix;
    if (std::rename(name.c_str(), (name + ".corrupt").c_str()) != 0 && errno != ENOENT) {
      return make_file_error("rename", name);
    }
  }
  for (auto& [index, batch] : loaded_batches_) {
    if (Result<void> result = write_commit({.index = index, .batch = batch}); !result) {
      // The server takes every loaded batch to be on its disk.
      loaded_batches_.erase(loaded_batches_.find(index), loaded_batches_.end());
      return result;
    }
  }
  return {};
}

Result<void> DiskStorage::open_database() {
  if (database_) return {};
  return BatchDatabase::open(path_).and_then([&](BatchDatabase database) {
    database_ = std::move(database);
    return sync_directory(path_.parent_path());
  });
}

void DiskStorage::load_batches(BatchVisitor visit_batch) {
  while (!loaded_batches_.empty()) {
    const auto node = loaded_batches_.extract(loaded_batches_.begin());
    visit_batch(node.key(), node.mapped());
  }
}

void DiskStorage::start_commit(StorageCommit commit, TimePoint /*now*/) {
  {
    const std::scoped_lock lock(mutex_);
    commit_ = std::move(commit);
  }
  has_commit_.notify_one();
}

std::optional<Result<void>> DiskStorage::poll_commit(TimePoint /*now*/) {
  const std::scoped_lock lock(mutex_);
  if (result_) completion_.clear();
  return std::exchange(result_, std::nullopt);
}

Result<void> DiskStorage::write_commit(const StorageCommit& commit) {
  return open_database().and_then([&] { return database_->write_commit(commit); });
}

void DiskStorage::copy_pool_map() {
  if (uncopied_map_.empty() || std::chrono::steady_clock::now() < map_copy_time_) return;
  // The database has the map, so a state directory that is read-only does not fail the commit.
  if (read_file(pool_map_path_, kMaxPoolMapSize) == uncopied_map_ ||
      write_file_atomically(pool_map_path_, uncopied_map_)) {
    uncopied_map_.clear();
  } else {
    map_copy_time_ = std::chrono::steady_clock::now() + kMapCopyRetryInterval;
  }
}

void DiskStorage::run_commits(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "registry-disk");
  std::unique_lock lock(mutex_);
  while (commit_ || !stop_token.stop_requested()) {
    if (!has_commit_.wait_for(lock, stop_token, kMapCopyRetryInterval,
                              [&] { return commit_.has_value(); })) {
      lock.unlock();
      copy_pool_map();
      lock.lock();
      continue;
    }
    const StorageCommit commit = *std::exchange(commit_, std::nullopt);
    lock.unlock();
    Result<void> result = read_error_ ? tl::unexpected(*read_error_) : write_commit(commit);
    if (result && !commit.pool_map.empty() && !pool_map_path_.empty()) {
      uncopied_map_ = commit.pool_map;
      map_copy_time_ = {};
    }
    copy_pool_map();
    // If the replacement fails, so does the next commit.
    if (!result && result.error().code == ErrorCode::kCorruptData) {
      std::ignore = replace_damaged_database();
    }
    lock.lock();
    result_ = std::move(result);
    completion_.set();
  }
}

}  // namespace roamlink
