#include "sim/record/trace_log.h"

#include <fmt/format.h>

#include "sim/world/address_plan.h"

namespace roamlink::sim {
namespace {

/// Returns the fields of a message of wire/hop_messages.h, or "" for any other datagram.
std::string describe_hop_message(const Datagram& datagram) {
  if (datagram.payload.empty()) return "";
  const PacketLayers layers = remove_headers(datagram.payload);
  // Both reports have one type byte, and can have one size.
  if (const auto* report = layers.find_hop_request<LinkReport>();
      report != nullptr && datagram.origin.server == kNoIndex) {
    return fmt::format(" (link report{}, level {:.2f}, preferred link {})",
                       report->is_overdue ? ", overdue" : "", report->status.level,
                       to_underlying(report->preferred_link));
  }
  if (const std::optional<FlowReport> report = decode_flow_report(layers.packet)) {
    return fmt::format(
        " (flow report, hop {}{}, unanswered {:.0f} ms, suspended {:#b})",
        to_underlying(report->hop), report->is_undeliverable ? ", undeliverable" : "",
        to_milliseconds(report->unanswered.unanswered_age), report->unanswered.suspended_links);
  }
  if (datagram.origin.hop_role == HopRole::kProbe) return " (probe)";
  const Duration wait_time = datagram.origin.relay_delivery.value_or(RelayDelivery{}).wait_time;
  if (wait_time == Duration::zero()) return "";
  return fmt::format(" (kept {:.1f} ms)", to_milliseconds(wait_time));
}

}  // namespace

void TraceLog::add_event(Index phone, Index peer, RunTime now, std::string_view text) {
  entries_.push_back({now, phone, peer, {}, fmt::format("{} {}", world_.phones[phone].name, text)});
}

void TraceLog::describe_datagram(const Datagram& datagram, std::optional<DropCause> drop_cause,
                                 RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  const std::optional<AddressOwner> owner = find_address_owner(world_, datagram.destination);
  const auto is_traced_now = [&](Index phone) { return is_traced(phone, origin.send_time); };
  const bool is_dropped_at_traced_gateway =
      datagram.target_phone == kNoIndex && owner && owner->kind == OwnerKind::kGateway &&
      std::ranges::any_of(world_.gateways[owner->index].phones, is_traced_now);
  if (!is_traced_now(origin.phone) && !is_traced_now(datagram.target_phone) &&
      !is_dropped_at_traced_gateway)
    return;
  std::string route =
      origin.phone == kNoIndex ? "" : describe_link(origin.phone, origin.path_end.link) + " -> ";
  if (origin.server != kNoIndex) route += world_.servers[origin.server].name + " -> ";
  if (datagram.target_phone != kNoIndex) {
    route += describe_link(datagram.target_phone, datagram.target_end.link) + " ";
  } else if (owner && owner->kind == OwnerKind::kServer) {
    route += world_.servers[owner->index].name + " ";
  }
  const double delay_ms = to_milliseconds(now - origin.send_time);
  const std::string fate =
      drop_cause ? fmt::format("DROPPED {} +{:.1f} ms", kDropCauseNames[to_underlying(*drop_cause)],
                               delay_ms)
                 : fmt::format("arrived +{:.1f} ms at {:.4f}", delay_ms, to_seconds(now));
  const std::string header =
      origin.connection_id
          ? fmt::format("id {:08x}", to_underlying(*origin.connection_id))
          : fmt::format("type 0x{:02x}", datagram.payload.empty() ? 0 : datagram.payload.front());
  entries_.push_back(
      {origin.send_time, origin.phone, datagram.target_phone, origin.connection_id,
       fmt::format("  {}{} {}{}{} {} B {}: {}", route, datagram.destination.to_string(),
                   kTrafficClassNames[to_underlying(origin.traffic_class)],
                   origin.has_media ? "+media" : "",
                   origin.is_addressed_to_device ? " (to device)" : describe_hop_message(datagram),
                   datagram.get_ip_size(), header, fate)});
}

std::string TraceLog::describe_link(Index phone, LinkId link) const {
  return fmt::format("{}/{}", world_.phones[phone].name,
                     world_.phones[phone].links[to_underlying(link)].name);
}

}  // namespace roamlink::sim
