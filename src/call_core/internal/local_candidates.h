#pragma once

#include "call_core/internal/link_table.h"

namespace roamlink::call_core {

/// The candidate set that describes the links of a LinkTable.
class LocalCandidates {
 public:
  /// Notes that a link was added, changed or removed, or that its reachability has changed.
  void mark_stale() { is_stale_ = true; }
  /// Describes the links again if they may have changed, and returns how the set has changed.
  [[nodiscard]] CandidateChange update_set(LinkTable& links, const DirectoryClient& directory,
                                           TimePoint now);

  [[nodiscard]] const CandidateSet& get_set() const { return set_; }
  [[nodiscard]] ByteView get_encoded_set() const { return encoded_set_; }
  /// Returns when a relay was last found to have lost a binding, or `kDistantPast`.
  [[nodiscard]] TimePoint get_rebind_time() const { return rebind_time_; }

 private:
  CandidateSet set_;
  Bytes encoded_set_ = encode_candidate_set({});
  /// See `LinkMonitor::get_hidden_queue`.
  std::array<Duration, kMaxLinkCount> hidden_queues_{};
  bool is_stale_ = false;
  TimePoint rebind_time_ = kDistantPast;
};

}  // namespace roamlink::call_core
