#pragma once

#include "directory/relay_client.h"

namespace roamlink {

/// Decides whether a device may accept a call, although the pool may have a revocation of the
/// caller that the device lacks. A neighbor answers sooner than the pool, so a device that has been
/// offline first lets a relay report its pool map, and downloads that if it is newer.
class CallAdmission {
 public:
  CallAdmission(const RelayClient& relays, bool has_reached_pool)
      : relays_(relays), has_reached_pool_(has_reached_pool) {}

  /// Notes an outage if no relay answers. Follows each change of the links and each timeout.
  void detect_outage(TimePoint now);
  /// The device may have missed a notice of a new map until `now`.
  void record_outage(TimePoint now) { outage_time_ = now; }
  /// Returns false while the device should wait for the pool. The first such result starts a
  /// timeout, which all callers share.
  [[nodiscard]] bool admit_call(bool is_map_outdated, TimePoint now);

 private:
  [[nodiscard]] Duration get_timeout(bool is_map_outdated) const;

  const RelayClient& relays_;
  const bool has_reached_pool_;  ///< In an earlier start.
  TimePoint outage_time_ = kDistantPast;
  TimePoint check_time_ = kDistantPast;  ///< The start of the last wait, unless that succeeded.
};

}  // namespace roamlink
