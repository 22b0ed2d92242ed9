#include "call_core/internal/probe_schedule.h"

#include <algorithm>

namespace roamlink::call_core {
namespace {

// By then a listener has reported the last media to its relay, if that arrived.
constexpr Duration kFinalReportDelay = 400ms;
// A path that does not answer is probed after a quarter of its outage. These bound the interval:
// the first on a crowded link, whose queue may be all that delays the answers, or after a failure.
constexpr Duration kMinSlowProbeInterval = 500ms;
constexpr Duration kMaxProbeInterval = 4s;

/// For a path that is suspect or has failed. Its last request left at `request_time`.
TimePoint get_retry_time(const Path& path, TimePoint request_time,
                         const CheckSituation& situation) {
  const PathMetrics& metrics = situation.metrics;
  if (!situation.demand.has_media()) {
    const bool lacks_final_report =
        path.traffic && request_time < path.traffic->media_time + 2 * kFinalReportDelay;
    return lacks_final_report && !situation.is_crowded && metrics.is_link_up(path.link)
               ? request_time + kFinalReportDelay / 2
               : kNever;
  }
  if (situation.has_usable_path) {
    // The link's own proofs find out when it returns.
    if (!metrics.is_link_up(path.link) || metrics.has_relay_failed(path, situation.now))
      return kNever;
    // A crowded link needs one standby relay and no more.
    if (situation.is_crowded && metrics.find_relayed_path(path.link, situation.now) != &path)
      return kNever;
  }
  // The primary's frames find the end of an outage sooner than any probe.
  const bool can_wait = situation.is_crowded || path.state == PathState::kFailed;
  const Duration outage = std::max(request_time - path.suspect_time, Duration{});
  return request_time + std::clamp(outage / 4, can_wait ? kMinSlowProbeInterval : kMinCheckInterval,
                                   kMaxProbeInterval);
}

/// Returns whether `link` has direct media that no flow report since `request_time` has measured.
bool has_unmeasured_media(LinkId link, TimePoint request_time, const CheckSituation& situation) {
  if (situation.demand.activity == Activity::kTalking) {
    const Path* primary = situation.primary;
    return primary != nullptr && primary->kind == PathKind::kDirect && primary->link == link;
  }
  // Files need an allowance only beside calls.
  const auto has_new_files = [&](const Path& path) {
    return path.kind == PathKind::kDirect && path.link == link && path.traffic &&
           path.traffic->media_time > request_time &&
           situation.now - path.traffic->media_time < kMediaMemory;
  };
  return situation.demand.activity == Activity::kTransferring &&
         situation.metrics.has_device_calls() &&
         std::ranges::any_of(situation.table.get_paths(), has_new_files);
}

}  // namespace

TimePoint get_probe_time(const Path& path, const CheckSituation& situation) {
  const PathMetrics& metrics = situation.metrics;
  const TimePoint request_time =
      std::max(path.check_time, path.traffic ? path.traffic->request_time : kDistantPast);
  if (path.is_in_doubt()) return get_retry_time(path, request_time, situation);
  if (situation.search_time != kNever && request_time < situation.doubt_time &&
      metrics.is_link_up(path.link)) {
    return situation.doubt_time + kRescueDelay;
  }
  // Its handover makes the relay obtain the proofs for which the first media would wait.
  const PathDemand& demand = situation.demand;
  if (&path == situation.primary && demand.activity == Activity::kSilent &&
      request_time < demand.suspension_time &&
      situation.now < demand.suspension_time + kLeaseDuration) {
    return demand.suspension_time;
  }
  // Only a relay's reports measure an uplink.
  if (has_unmeasured_media(path.link, request_time, situation) &&
      metrics.find_relayed_path(path.link, situation.now) == &path) {
    // One connection's requests measure the link for all.
    const TimePoint link_request_time = metrics.get_link_request_time(path.link);
    return link_request_time + (link_request_time > request_time ? 2 : 1) * kMaxRequestInterval;
  }
  // The report says that the last media was answered, so that the next needs no handover.
  if (!path.traffic || (&path != situation.primary && metrics.is_link_congested(path.link)))
    return kNever;
  const TimePoint final_time = path.traffic->media_time + kFinalReportDelay;
  if (request_time < final_time) return final_time;
  // Only a slow listener's media is unanswered for this long without a suspension.
  return path.traffic->awaits_listener && path.answer_time > request_time
             ? request_time + kFinalReportDelay
             : kNever;
}

Priority select_probe_priority(const Path& path, const CheckSituation& situation) {
  if (path.state == PathState::kFailed && situation.has_usable_path) return Priority::kUpkeep;
  // These stand in for the reports of relayed voice. A queue must not ration what measures its end.
  const bool measures_voice = !path.is_in_doubt() && situation.doubt_time == kNever &&
                              situation.demand.activity == Activity::kTalking &&
                              has_unmeasured_media(path.link, situation.now, situation);
  return measures_voice ? Priority::kVoice : Priority::kRecovery;
}

}  // namespace roamlink::call_core
