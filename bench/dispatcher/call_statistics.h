#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <iostream>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/time_util.h"
#include "roamlink/events.h"

namespace roamlink {

inline constexpr Duration kBenchFrameInterval = 20ms;
inline constexpr std::array<std::uint8_t, 80> kBenchFrame{};
/// Both ends of a call with this label talk all the time.
inline constexpr std::string_view kTalkingLabel = "talk";

/// What the calls of one process have experienced. Not thread-safe.
class CallStatistics {
 public:
  void record_event(const Event& event) {
    if (std::holds_alternative<CallConnectedEvent>(event)) ++connected_count_;
    if (std::holds_alternative<CallClosedEvent>(event)) ++closed_count_;
  }

  /// `stream` is any number that identifies the call in this process.
  void record_frame(std::uint64_t stream, TimePoint now) {
    TimePoint& frame_time = frame_times_.try_emplace(stream, now).first->second;
    max_interval_ = std::max(max_interval_, now - std::exchange(frame_time, now));
  }

  /// Records that a timer of the load generator ran `lag` late.
  void record_lag(Duration lag) { max_lag_ = std::max(max_lag_, lag); }

  /// Prints one JSON line. Counts are totals, and maxima cover the time since the last report.
  void print_report(TimePoint now) {
    for (const auto& [stream, frame_time] : frame_times_)
      max_interval_ = std::max(max_interval_, now - frame_time);
    const Duration max_gap =
        std::exchange(max_interval_, kBenchFrameInterval) - kBenchFrameInterval;
    const nlohmann::json report{{"event", "report"},
                                {"connected_count", connected_count_},
                                {"closed_count", closed_count_},
                                {"stream_count", frame_times_.size()},
                                {"max_gap_ms", to_milliseconds(max_gap)},
                                {"max_lag_ms", to_milliseconds(std::exchange(max_lag_, {}))}};
    std::cout << report << '\n' << std::flush;
  }

 private:
  absl::flat_hash_map<std::uint64_t, TimePoint> frame_times_;
  Duration max_interval_ = kBenchFrameInterval;
  Duration max_lag_{};
  std::uint64_t connected_count_ = 0;
  std::uint64_t closed_count_ = 0;
};

}  // namespace roamlink
