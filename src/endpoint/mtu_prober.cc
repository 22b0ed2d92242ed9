#include "endpoint/mtu_prober.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "call_core/ip_overhead.h"

namespace roamlink {
namespace {

constexpr std::chrono::milliseconds kRelayTimeout{700};
constexpr std::size_t kMaxPendingProbeCount = 256;

static_assert(kMinMtuProbeSize >= kIpv6UdpHeaderSize + kRelayHeaderSize + kMtuProbeOverhead);

}  // namespace

Result<void> MtuProber::send_probe(LinkId link, std::uint16_t packet_size, TimePoint now) {
  if (packet_size < kMinMtuProbeSize || packet_size > kMaxMtuProbeSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("packet_size {} is not from {} to {}", packet_size,
                                  kMinMtuProbeSize, kMaxMtuProbeSize));
  }
  const LocalLink* local_link = context_.links.find_link(link);
  if (local_link != nullptr && local_link->reaches_pool()) {
    LinkProbes& probes = probes_[link];
    probes.packet_size = packet_size;
    select_relay(*local_link, probes, now);
    if (const auto relay = context_.directory.find_relay_address(link, probes.server)) {
      const std::size_t overhead =
          (relay->get_family() == AddressFamily::kIpv4 ? kIpv4UdpHeaderSize : kIpv6UdpHeaderSize) +
          kRelayHeaderSize + kMtuProbeOverhead;
      const MtuProbe probe{generate_random<std::uint64_t>(context_.random), packet_size - overhead};
      if (probes.pending.size() == kMaxPendingProbeCount) probes.pending.pop_front();
      probes.pending.push_back({probe.nonce, packet_size, probes.server});
      probes.has_returned = false;
      context_.directory.forward_packet(link, probes.server,
                                        {.traffic_class = TrafficClass::kCheck,
                                         .destination = make_binding_id(context_.own_id, link),
                                         .packet = encode_peer_datagram(probe)});
      return {};
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("link {} has no relay binding", to_underlying(link)));
}

void MtuProber::select_relay(const LocalLink& link, LinkProbes& probes, TimePoint now) {
  const auto& bindings = link.candidates.bindings;
  auto binding = std::ranges::find(bindings, probes.server, &RelayBinding::server);
  const bool is_smallest = probes.packet_size == kMinMtuProbeSize;
  const bool is_silent =
      is_smallest && now - probes.silence_start_time.value_or(now) >= kRelayTimeout;
  if (is_silent && binding != bindings.end()) ++binding;
  probes.server = (binding != bindings.end() ? *binding : bindings.front()).server;
  if (is_silent || (is_smallest && !probes.silence_start_time)) probes.silence_start_time = now;
  // An idle device notices a new NAT mapping or a stopped server only at its next keepalive.
  if (is_silent) context_.directory.refresh_bindings(link.get_id(), now);
}

bool MtuProber::handle_probe(LinkId link, const MtuProbe& probe) {
  const auto entry = probes_.find(link);
  if (entry == probes_.end()) return false;
  LinkProbes& probes = entry->second;
  const auto sent = std::ranges::find(probes.pending, probe.nonce, &SentProbe::nonce);
  if (sent == probes.pending.end()) return false;
  probes.has_returned |= sent->packet_size == probes.packet_size;
  probes.server = sent->server;
  probes.silence_start_time.reset();
  ++probes.returned_count;
  probes.pending.erase(sent);
  return true;
}

std::optional<std::uint16_t> MtuProber::get_returned_size(LinkId link) const {
  const auto entry = probes_.find(link);
  if (entry == probes_.end() || !entry->second.has_returned) return std::nullopt;
  return entry->second.packet_size;
}

std::uint64_t MtuProber::get_returned_count(LinkId link) const {
  return probes_.contains(link) ? probes_.at(link).returned_count : 0;
}

}  // namespace roamlink
