#pragma once

#include <filesystem>
#include <map>

#include "sim/analysis/summary.h"
#include "sim/load/endpoints/control_streams.h"

namespace roamlink::load {

/// The slack of a frame on the slowest feasible paths.
inline constexpr Duration kFrameSlack = 20ms;

/// The metrics and delay traces of all control streams of a run. docs/load.md defines them.
class ControlAnalysis {
 public:
  explicit ControlAnalysis(const sim::Scenario& scenario);

  void add_record(const ControlRecord& record);
  /// Leaves the distributions of `summary` unsorted.
  void add_to_summary(sim::Summary& summary) const;
  /// Returns what the simulator must add to each link (kDirect) or server (kServer), as the values
  /// of a DelayTrace: one stream after the other.
  [[nodiscard]] sim::TraceValues make_delay_trace(ControlKind kind) const;
  /// Writes link.txt and server.txt. Creates `directory` if necessary.
  [[nodiscard]] Result<void> write_delay_traces(const std::filesystem::path& directory) const;

 private:
  /// By sequence number. Empty for a lost frame.
  using Frames = std::vector<std::optional<ControlArrival>>;

  Frames& get_frames(const ControlStreamId& id);
  /// Returns the part of the delay that the model of the generator does not hide or contain.
  [[nodiscard]] Duration get_extra_delay(const ControlArrival& arrival) const;

  std::uint32_t frame_count_;
  Duration server_round_trip_;
  std::map<ControlStreamId, Frames> streams_;
};

}  // namespace roamlink::load
