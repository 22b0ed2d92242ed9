#pragma once

#include "call_core_v2/link_table.h"

namespace roamlink::v2 {

/// When a link last recovered.
struct LinkReturn {
  TimePoint time = kDistantPast;       ///< It was heard after being down, if only from a neighbor.
  TimePoint pool_time = kDistantPast;  ///< A server answered after none had.
  bool is_responsive = true;
};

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
  [[nodiscard]] const LinkReturn& get_return(LinkId id) const {
    return returns_.at(to_underlying(id));
  }

 private:
  CandidateSet set_;
  Bytes encoded_set_ = encode_candidate_set({});
  bool is_stale_ = false;
  TimePoint rebind_time_ = kDistantPast;
  std::array<LinkReturn, kMaxLinkCount> returns_;
};

}  // namespace roamlink::v2
