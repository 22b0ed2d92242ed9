#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <utility>

#include "roamlink/types.h"

namespace roamlink {

struct SendProgress {
  std::uint64_t size_bytes = 0;
  std::uint64_t acknowledged_bytes = 0;
  /// The part of `acknowledged_bytes` that was sent since the command started.
  std::uint64_t transferred_bytes = 0;
  std::size_t file_count = 0;
  std::size_t completed_file_count = 0;
  std::string links;  ///< Escaped.
};

/// Shows progress, rate, time left and links on one line of stdout, which must be a terminal.
class ProgressBar {
 public:
  static constexpr std::chrono::milliseconds kRefreshInterval{200};

  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { clear_line(); }

  /// Redraws the line, at most once per `kRefreshInterval`.
  void update_progress(const SendProgress& progress, TimePoint now);
  /// Erases the line, so that other output can follow.
  void clear_line();

 private:
  /// Recent times, each with `transferred_bytes` at that time.
  std::deque<std::pair<TimePoint, std::uint64_t>> samples_;
  bool is_visible_ = false;
};

}  // namespace roamlink
