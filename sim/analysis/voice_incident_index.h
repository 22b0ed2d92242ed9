#pragma once

#include "sim/analysis/connection_directory.h"

namespace roamlink::sim {

/// A voice datagram that the network dropped or delivered slowly.
struct VoiceIncident {
  RunTime send_time{};
  std::optional<DropCause> cause;  ///< Absent if it arrived, after `delay`.
  Duration delay{};
};

/// The voice incidents of a run, by sender, receiver and time.
class VoiceIncidentIndex {
 public:
  VoiceIncidentIndex(const RunRecord& record, const ConnectionDirectory& connections);

  /// Includes both ends of `send_times`.
  [[nodiscard]] std::span<const VoiceIncident> list_incidents(Index sender, Index receiver,
                                                              const Interval& send_times) const;

 private:
  absl::flat_hash_map<std::pair<Index, Index>, std::vector<VoiceIncident>> incidents_;
};

}  // namespace roamlink::sim
