#include "directory/call_admission.h"

#include <algorithm>

namespace roamlink {
namespace {

/// Covers the third request of a new link, at 0.6 s.
constexpr Duration kReportTimeout = 1s;
/// A handshake, a challenge and a proof.
constexpr int kRoundTripCount = 3;
/// Leaves the caller half of its connect timeout.
constexpr Duration kMaxTimeout = 5s;
/// Outlasts the keepalive interval of an idle device. Without a pool, calls wait this rarely.
constexpr Duration kCheckLifetime = 30s;

}  // namespace

void CallAdmission::detect_outage(TimePoint now) {
  for (std::size_t index = 0; index < kMaxLinkCount; ++index) {
    if (relays_.has_answering_relay(static_cast<LinkId>(index))) return;
  }
  record_outage(now);
}

bool CallAdmission::admit_call(bool is_map_outdated, TimePoint now) {
  const TimePoint report_time = relays_.get_epoch_report_time();
  if (!is_map_outdated && report_time >= std::max(outage_time_, now - kCheckLifetime)) {
    check_time_ = kDistantPast;
    return true;
  }
  const bool was_ever_online = has_reached_pool_ || report_time != kDistantPast || is_map_outdated;
  if (!was_ever_online || relays_.is_isolated()) return true;
  if (now >= check_time_ + kCheckLifetime) check_time_ = now;
  return now >= check_time_ + get_timeout(is_map_outdated);
}

Duration CallAdmission::get_timeout(bool is_map_outdated) const {
  if (is_map_outdated) return kMaxTimeout;
  Duration rtt{};
  for (std::size_t index = 0; index < kMaxLinkCount; ++index) {
    const LinkReachability& reachability = relays_.get_reachability(static_cast<LinkId>(index));
    rtt = std::max(rtt, reachability.server_rtt.value_or(Duration::zero()));
  }
  return std::min(kReportTimeout + kRoundTripCount * rtt, kMaxTimeout);
}

}  // namespace roamlink
