#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>
#include <vector>

#include "relay/relay_types.h"

namespace roamlink {

/// Keeps the addresses of a relay's bindings in a file, so that its next start can ask the devices
/// to bind again. The file is a hint: it is never synchronized, and errors are ignored, because a
/// device that is missing from it binds again with its next keepalive.
class BindingJournal {
 public:
  /// Returns the last address of each link that the files at `path` have from the last minutes.
  [[nodiscard]] static std::vector<BoundAddress> load_addresses(const std::filesystem::path& path);

  explicit BindingJournal(std::filesystem::path path);

  /// Thread-safe, and never waits for the disk. An address is kept for one to two minutes.
  void add_address(const BoundAddress& address);

 private:
  void run_writes(const std::stop_token& stop_token);

  std::filesystem::path path_;
  std::mutex mutex_;
  std::condition_variable_any has_addresses_;
  std::vector<BoundAddress> pending_addresses_;
  std::jthread thread_;
};

}  // namespace roamlink
