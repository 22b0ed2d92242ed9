#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "common/output.h"
#include "roamlink/status.h"
#include "roamlink/transfer_types.h"

namespace roamlink {

/// Keeps the last minutes of an Endpoint's links, paths, frames and events, for `--trace`. Reads no
/// clock. Thread-safe, and recording never waits for `build_timeline`'s formatting.
class TraceRecorder {
 public:
  TraceRecorder(std::string device_name, TimePoint start_time)
      : device_name_(std::move(device_name)), start_time_(start_time) {}

  /// Each state lasts until the next call.
  void record_status(const EndpointStatus& status, const std::vector<TransferStatus>& transfers,
                     TimePoint now);
  void record_frame(const std::string& peer, Duration age, Duration deadline, TimePoint now);
  void record_event(std::string message, TimePoint now);

  /// Returns the input of `render_timeline_page`.
  [[nodiscard]] Json build_timeline(TimePoint now) const;

 private:
  struct Span {
    double start = 0;
    double end = 0;
    std::string label;
    bool is_failure = false;
  };
  struct Lane {
    std::deque<Span> spans;
    std::deque<std::pair<double, double>> points;
    std::string_view unit;
    std::optional<double> limit;
  };
  /// The section's title and the lane's label.
  using LaneKey = std::pair<std::string, std::string>;

  [[nodiscard]] double to_seconds(TimePoint time) const;
  /// Returns null at the limit of lanes.
  [[nodiscard]] Lane* find_lane(const LaneKey& key);
  void extend_span(const LaneKey& key, Span span);
  void add_point(const LaneKey& key, std::pair<double, double> point, std::string_view unit);
  void record_peer(const PeerStatus& peer, double time);
  void discard_before(double time);

  std::string device_name_;
  TimePoint start_time_;
  mutable std::mutex mutex_;
  double previous_sample_time_ = 0;
  std::map<LaneKey, Lane> lanes_;
  std::deque<std::pair<double, std::string>> markers_;
};

}  // namespace roamlink
