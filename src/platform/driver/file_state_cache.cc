#include "platform/driver/file_state_cache.h"

#include <algorithm>

#include "base/time_util.h"
#include "crypto/pool_map.h"
#include "platform/fleet/file_io.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

constexpr std::string_view kCacheDirectoryName = "cache";
constexpr std::string_view kNewestPoolMapFileName = "newest-pool-map";
constexpr Duration kRetryInterval = 500ms;
// The pool map is the largest value.
constexpr std::size_t kMaxValueSize = kMaxPoolMapSize;

bool is_valid_key(std::string_view key) {
  return !key.empty() &&
         key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

}  // namespace

FileStateCache::FileStateCache(const std::filesystem::path& state_directory, EventLoop& disk_loop,
                               LogFunction log)
    : directory_(state_directory / kCacheDirectoryName),
      pool_map_path_(state_directory / kNewestPoolMapFileName),
      disk_loop_(disk_loop),
      retry_timer_(disk_loop, [this] { flush_pool_map(); }),
      log_(std::move(log)) {
  std::error_code error;  // A missing directory is an empty cache.
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    std::string key = entry.path().filename();
    if (!is_valid_key(key) || !entry.is_regular_file(error)) continue;
    if (Result<Bytes> value = read_file(entry.path(), kMaxValueSize)) {
      values_.emplace(std::move(key), std::move(*value));
    }
  }
  const std::string key(kPoolMapCacheKey);
  if (Result<Bytes> pool_map = read_file(pool_map_path_, kMaxValueSize)) {
    values_[key] = *std::move(pool_map);
  } else if (values_.contains(key) && pool_map.error().code == ErrorCode::kNotFound) {
    write_value(key);  // Release 0.1.0 kept it in the cache directory.
  }
}

void FileStateCache::flush_pool_map() {
  const std::string key(kPoolMapCacheKey);
  std::unique_lock lock(mutex_);
  const bool is_unwritten = unwritten_keys_.contains(key);
  lock.unlock();
  if (is_unwritten || has_pool_map_error_) write_value(key);
}

std::optional<Bytes> FileStateCache::load_value(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = values_.find(key);
  return entry == values_.end() ? std::nullopt : std::optional(entry->second);
}

void FileStateCache::store_value(std::string_view key, ByteView value) {
  const std::scoped_lock lock(mutex_);
  const auto entry = values_.find(key);
  if (entry == values_.end()
          ? !is_valid_key(key) || (values_.size() >= kMaxValueCount && key != kPoolMapCacheKey)
          : std::ranges::equal(entry->second, value)) {
    return;
  }
  values_[std::string(key)].assign(value.begin(), value.end());
  if (unwritten_keys_.emplace(key).second) {
    disk_loop_.post([this, owned_key = std::string(key)] { write_value(owned_key); });
  }
}

void FileStateCache::write_value(const std::string& key) {
  std::unique_lock lock(mutex_);
  unwritten_keys_.erase(key);
  const Bytes value = values_.at(key);
  lock.unlock();
  if (key == kPoolMapCacheKey) return write_pool_map(value);
  const Result<void> result = create_private_directories(directory_).and_then([&] {
    return write_file_atomically(directory_ / key, value);
  });
  if (!std::exchange(has_write_error_, !result) && !result) {
    log_(LogLevel::kWarning, result.error().message + "; cached state will not survive a restart");
  }
}

void FileStateCache::write_pool_map(ByteView encoded) {
  const Result<void> result = write_file_atomically(pool_map_path_, encoded);
  if (!result) retry_timer_.set_deadline(read_clock() + kRetryInterval);
  if (!std::exchange(has_pool_map_error_, !result) && !result) {
    log_(LogLevel::kWarning,
         result.error().message +
             "; until this write succeeds, a restart forgets the last revocations");
  }
}

}  // namespace roamlink
