#include "platform/control/status_json.h"

#include <algorithm>
#include <cmath>

#include "base/time_util.h"

namespace roamlink {
namespace {

template <typename Range, typename Describe>
Json describe_all(const Range& elements, Describe describe) {
  Json array = Json::array();
  for (const auto& element : elements) {
    array.push_back(describe(element));
  }
  return array;
}

Json describe_candidate(const CandidateStatus& candidate) {
  return {{"kind", to_string(candidate.kind)},
          {"address", candidate.address.to_string()},
          {"link_kind", to_string(candidate.link_kind)}};
}

Json describe_link(const LinkStatus& link) {
  return {
      {"id", link.id},
      {"name", link.config.name},
      {"kind", to_string(link.config.kind)},
      {"responsive", link.is_responsive},
      {"metered", link.config.is_metered},
      {"has_symmetric_nat", link.has_symmetric_nat},
      {"mtu", link.config.mtu},
      {"returned_probe_size", link.returned_probe_size ? Json(*link.returned_probe_size) : Json()},
      {"returned_probe_count", link.returned_probe_count},
      {"server_rtt_ms", link.server_rtt ? Json(round_to_milliseconds(*link.server_rtt)) : Json()},
      {"addresses", describe_all(link.config.addresses, std::mem_fn(&SocketAddress::to_string))},
      {"candidates", describe_all(link.candidates, describe_candidate)}};
}

Json describe_path(const PathStatus& path) {
  return {{"link", path.link_name},
          {"remote", path.remote.address.to_string()},
          {"kind", to_string(path.remote.kind)},
          {"role", to_string(path.role)},
          {"rtt_ms", round_to_milliseconds(path.rtt)},
          {"loss_ratio", std::round(path.loss_ratio * 1000) / 1000},
          {"packets", path.packet_count},
          {"lost_packets", path.lost_packet_count},
          {"has_lease", path.has_lease},
          {"remote_link", path.remote_link},
          {"remote_link_kind", to_string(path.remote.link_kind)}};
}

Json describe_call(CallId id, const CallStats& stats) {
  return {{"id", id},
          {"submitted_frames", stats.submitted_frame_count},
          {"unsent_frames", stats.unsent_frame_count},
          {"redundant_copies", stats.redundant_copy_count},
          {"delivered_frames", stats.delivered_frame_count},
          {"missed_frames", stats.missed_frame_count},
          {"late_copies", stats.late_copy_count}};
}

Json describe_peer(const PeerStatus& peer, const CallStatsGetter& get_call_stats) {
  return {{"name", peer.name},
          {"state", to_string(peer.state)},
          {"handshake_count", peer.handshake_count},
          {"ms_since_answer", peer.time_since_answer / std::chrono::milliseconds(1)},
          {"paths", describe_all(peer.paths, describe_path)},
          {"calls", describe_all(peer.calls, [&](CallId id) {
             return describe_call(id, get_call_stats(id));
           })}};
}

Json describe_transfer(const TransferStatus& transfer, std::span<const LinkStatus> links) {
  return {{"id", to_string(transfer.id)},
          {"direction", to_string(transfer.direction)},
          {"kind", to_string(transfer.kind)},
          {"state", to_string(transfer.state)},
          {"peer", transfer.peer},
          {"name", transfer.name},
          {"size_bytes", transfer.size_bytes},
          {"acknowledged_bytes", transfer.acknowledged_bytes},
          {"bytes_per_second", std::llround(transfer.bytes_per_second)},
          {"links", list_link_names(transfer.links, links)}};
}

}  // namespace

double round_to_milliseconds(Duration duration) {
  return std::round(std::chrono::duration<double, std::milli>(duration).count() * 10) / 10;
}

Json describe_endpoint(const EndpointStatus& status, std::span<const TransferStatus> transfers,
                       const CallStatsGetter& get_call_stats) {
  const DropCounters& drops = status.dropped_datagrams;
  return {
      {"name", status.name},
      {"links", describe_all(status.links, describe_link)},
      {"peers",
       describe_all(status.peers,
                    [&](const PeerStatus& peer) { return describe_peer(peer, get_call_stats); })},
      {"transfers", describe_all(transfers,
                                 [&](const TransferStatus& transfer) {
                                   return describe_transfer(transfer, status.links);
                                 })},
      {"pool_error", status.pool_error.empty() ? Json() : Json(status.pool_error)},
      {"peer_version_error",
       status.peer_version_error.empty() ? Json() : Json(status.peer_version_error)},
      {"time_reference_error_ms",
       status.time_reference_error ? Json(to_milliseconds(*status.time_reference_error)) : Json()},
      {"time_reference_conflict_count", status.time_reference_conflict_count},
      {"dropped_datagrams",
       {{"malformed", drops.malformed_count},
        {"unauthenticated", drops.unauthenticated_count},
        {"replayed", drops.replayed_count},
        {"rate_limited", drops.rate_limited_count}}}};
}

Json describe_peer_record(std::string_view peer, const PeerRecord& record) {
  return {{"peer", peer},
          {"version", record.version},
          {"stale", record.is_stale},
          // Rounded up, because the age is never understated.
          {"age_ms", std::chrono::ceil<std::chrono::milliseconds>(record.age).count()},
          {"candidates", describe_all(record.candidates, describe_candidate)}};
}

Json list_link_names(std::span<const LinkId> ids, std::span<const LinkStatus> links) {
  Json names = Json::array();
  for (const LinkStatus& link : links) {
    if (std::ranges::count(ids, link.id) > 0) {
      names.push_back(link.config.name);
    }
  }
  return names;
}

}  // namespace roamlink
