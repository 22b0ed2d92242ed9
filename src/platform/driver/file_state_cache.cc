#include "platform/driver/file_state_cache.h"

#include <algorithm>

#include "base/time_util.h"
#include "crypto/pool_map.h"
#include "directory/device_pool_map.h"
#include "endpoint/departure_log.h"
#include "platform/io/clock.h"
#include "platform/state/file_io.h"
#include "platform/state/state_directory.h"

namespace roamlink {
namespace {

constexpr std::string_view kCacheDirectoryName = "cache";
constexpr std::array kDurableKeys{kRevocationsCacheKey, kPoolMapCacheKey, DepartureLog::kCacheKey};
constexpr Duration kRetryInterval = 500ms;
// The pool map is the largest value. It includes the device's other maps.
constexpr std::size_t kMaxValueSize = 64 * kMaxPoolMapSize;

bool is_durable_key(std::string_view key) { return std::ranges::count(kDurableKeys, key) > 0; }

bool is_valid_key(std::string_view key) {
  return !key.empty() &&
         key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

}  // namespace

FileStateCache::FileStateCache(const std::filesystem::path& state_directory, EventLoop& disk_loop,
                               LogFunction log)
    : directory_(state_directory / kCacheDirectoryName),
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
  for (const std::string_view durable_key : kDurableKeys) {
    const std::string key(durable_key);
    Result<Bytes> value = read_file(get_durable_path(key), kMaxValueSize);
    if (!value && value.error().code == ErrorCode::kNotFound) {
      if (values_.contains(key)) write_value(key);
      continue;
    }
    if (!value) log_(LogLevel::kWarning, value.error().message + "; it counts as damaged");
    // Release 0.1.0 keeps its map in the cache directory, and may have run after a rollback.
    if (auto legacy = values_.extract(key); legacy && key == kPoolMapCacheKey) {
      values_[std::string(kLegacyPoolMapCacheKey)] = std::move(legacy.mapped());
    }
    values_[key] = std::move(value).value_or(Bytes());
  }
}

std::filesystem::path FileStateCache::get_durable_path(std::string_view key) const {
  return directory_.parent_path() / (key == kPoolMapCacheKey ? kNewestPoolMapFileName : key);
}

void FileStateCache::flush_pool_map() {
  for (const std::string_view durable_key : kDurableKeys) {
    const std::string key(durable_key);
    std::unique_lock lock(mutex_);
    const bool is_unwritten = unwritten_keys_.contains(key);
    lock.unlock();
    if (is_unwritten || failed_keys_.contains(key)) write_value(key);
  }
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
          ? !is_valid_key(key) || (values_.size() >= kMaxValueCount && !is_durable_key(key))
          : std::ranges::equal(entry->second, value)) {
    return;
  }
  values_[std::string(key)].assign(value.begin(), value.end());
  if (unwritten_keys_.emplace(key).second) {
    disk_loop_.post([this, pending = pending_writes_.emplace(key)] {
      write_value(*pending);
      const std::scoped_lock completion_lock(mutex_);
      pending_writes_.erase(pending);
      has_written_.notify_all();
    });
  }
}

void FileStateCache::wait_for_write(std::string_view key, Duration timeout) {
  std::unique_lock lock(mutex_);
  has_written_.wait_for(lock, timeout, [&] { return !pending_writes_.contains(key); });
}

void FileStateCache::write_value(const std::string& key) {
  std::unique_lock lock(mutex_);
  unwritten_keys_.erase(key);
  const Bytes value = values_.at(key);
  lock.unlock();
  if (is_durable_key(key)) return write_durable_value(key, value);
  const Result<void> result = create_private_directories(directory_).and_then([&] {
    return write_file_atomically(directory_ / key, value);
  });
  if (!std::exchange(has_write_error_, !result) && !result) {
    log_(LogLevel::kWarning, result.error().message + "; cached state will not survive a restart");
  }
}

void FileStateCache::write_durable_value(const std::string& key, ByteView value) {
  const Result<void> result = write_file_atomically(get_durable_path(key), value);
  if (result) {
    failed_keys_.erase(key);
    return;
  }
  retry_timer_.set_deadline(read_clock() + kRetryInterval);
  if (failed_keys_.insert(key).second && failed_keys_.size() == 1) {
    log_(LogLevel::kWarning,
         result.error().message + "; until this write succeeds, a restart forgets the last " +
             (key == DepartureLog::kCacheKey ? "departures from group calls" : "revocations"));
  }
}

}  // namespace roamlink
