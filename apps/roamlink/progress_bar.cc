#include "progress_bar.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "text_format.h"

namespace roamlink {
namespace {

/// Long enough to smooth the steps in which the receiver makes bytes durable.
constexpr std::chrono::seconds kRateWindow{3};
constexpr std::size_t kBarWidth = 16;
constexpr std::size_t kDefaultColumnCount = 80;

void replace_line(std::string_view text) {
  (void)std::fputs(fmt::format("\r{}\x1b[K", text).c_str(), stdout);
  (void)std::fflush(stdout);
}

std::size_t get_column_count() {
  winsize size{};
  return ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col
                                                                         : kDefaultColumnCount;
}

std::string format_progress(const SendProgress& progress, double bytes_per_second) {
  const auto acknowledged_bytes = static_cast<double>(progress.acknowledged_bytes);
  const double size_bytes = std::max(static_cast<double>(progress.size_bytes), acknowledged_bytes);
  const double fraction = acknowledged_bytes / std::max(size_bytes, 1.0);
  std::string line = fmt::format("[{:{}}] {:3.0f}% of {}  ",
                                 std::string(static_cast<std::size_t>(fraction * kBarWidth), '#'),
                                 kBarWidth, std::floor(fraction * 100), format_size(size_bytes));
  if (bytes_per_second > 0) {
    const auto seconds = std::llround((size_bytes - acknowledged_bytes) / bytes_per_second);
    line += fmt::format("{}/s  {}:{:02} left  via {}", format_size(bytes_per_second), seconds / 60,
                        seconds % 60, progress.links);
  } else {
    line += "waiting";
  }
  if (progress.file_count > 1) {
    line += fmt::format("  {}/{} files", progress.completed_file_count, progress.file_count);
  }
  return line;
}

}  // namespace

void ProgressBar::update_progress(const SendProgress& progress, TimePoint now) {
  if (!samples_.empty() && now - samples_.back().first < kRefreshInterval) {
    return;
  }
  samples_.emplace_back(now, progress.transferred_bytes);
  while (now - samples_.front().first > kRateWindow) {
    samples_.pop_front();
  }
  const auto& [start_time, start_bytes] = samples_.front();
  const std::chrono::duration<double> window = std::max<Duration>(now - start_time, Duration(1));
  const double rate =
      static_cast<double>(progress.transferred_bytes - start_bytes) / window.count();
  // A line that wraps could not be replaced.
  replace_line(format_progress(progress, rate).substr(0, get_column_count() - 1));
  is_visible_ = true;
}

void ProgressBar::clear_line() {
  if (std::exchange(is_visible_, false)) {
    replace_line("");
  }
}

}  // namespace roamlink
