#include "platform/driver/file_state_cache.h"

#include <algorithm>

#include "crypto/pool_map.h"
#include "platform/fleet/file_io.h"

namespace roamlink {
namespace {

// The pool map is the largest value.
constexpr std::size_t kMaxValueSize = kMaxPoolMapSize;

bool is_valid_key(std::string_view key) {
  return !key.empty() &&
         key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

}  // namespace

FileStateCache::FileStateCache(std::filesystem::path directory, EventLoop& disk_loop,
                               LogFunction log)
    : directory_(std::move(directory)), disk_loop_(disk_loop), log_(std::move(log)) {
  std::error_code error;  // A missing directory is an empty cache.
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    std::string key = entry.path().filename();
    if (!is_valid_key(key) || !entry.is_regular_file(error)) continue;
    if (Result<Bytes> value = read_file(entry.path(), kMaxValueSize)) {
      values_.emplace(std::move(key), std::move(*value));
    }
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
  if (entry == values_.end() ? !is_valid_key(key) || values_.size() >= kMaxValueCount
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
  const Result<void> result = create_private_directories(directory_).and_then([&] {
    return write_file_atomically(directory_ / key, value);
  });
  if (!std::exchange(has_write_error_, !result) && !result) {
    log_(LogLevel::kWarning, result.error().message + "; cached state will not survive a restart");
  }
}

}  // namespace roamlink
