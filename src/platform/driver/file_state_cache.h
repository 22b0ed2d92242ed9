#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "platform/io/event_loop.h"
#include "roamlink/endpoint_options.h"
#include "roamlink/environment.h"

namespace roamlink {

/// A StateCache in memory, with one file per key that is written in the background. The pool map,
/// the revocations and the departures from groups are kept outside the cache directory, and a
/// failed write of them is repeated. Thread-safe.
class FileStateCache final : public StateCache {
 public:
  /// Further keys are not cached. It exceeds one certificate per device of a fleet.
  static constexpr std::size_t kMaxValueCount = 100'000;

  /// Reads the files in `state_directory`, which blocks, and skips those that are unreadable; an
  /// unreadable pool map or list of revocations is empty, like a damaged one.
  /// Writes run on `disk_loop`, which must stop before this object is destroyed.
  FileStateCache(const std::filesystem::path& state_directory, EventLoop& disk_loop,
                 LogFunction log);

  [[nodiscard]] std::optional<Bytes> load_value(std::string_view key) override;
  void store_value(std::string_view key, ByteView value) override;

  /// Blocks until the write of the value of `key` has succeeded or failed, or for `timeout`.
  void wait_for_write(std::string_view key, Duration timeout);

  /// Writes the values outside the cache directory that are not on disk yet. Call it on
  /// `disk_loop`, or after that has stopped.
  void flush_pool_map();

 private:
  void write_value(const std::string& key);
  void write_durable_value(const std::string& key, ByteView value);
  [[nodiscard]] std::filesystem::path get_durable_path(std::string_view key) const;

  std::filesystem::path directory_;
  EventLoop& disk_loop_;
  Timer retry_timer_;
  LogFunction log_;
  bool has_write_error_ = false;  // Used only on `disk_loop_`, as is the next.
  std::set<std::string> failed_keys_;
  std::mutex mutex_;
  std::map<std::string, Bytes, std::less<>> values_;
  std::set<std::string> unwritten_keys_;
  std::multiset<std::string, std::less<>> pending_writes_;  // Keys, until their write has ended.
  std::condition_variable has_written_;
};

}  // namespace roamlink
