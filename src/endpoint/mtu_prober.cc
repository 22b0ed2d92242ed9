#include "endpoint/mtu_prober.h"

#include <fmt/format.h>

#include <utility>

#include "base/random.h"

namespace roamlink {

Result<void> MtuProber::send_probe(LinkId link, std::uint16_t packet_size, TimePoint /*now*/) {
  if (packet_size < kMinMtuProbeSize || packet_size > kMaxMtuProbeSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("packet_size {} is not from {} to {}", packet_size,
                                  kMinMtuProbeSize, kMaxMtuProbeSize));
  }
  const LocalLink* local_link = context_.links.find_link(link);
  if (local_link != nullptr && local_link->reaches_pool()) {
    const RelayBinding& binding = local_link->candidates.bindings.front();
    if (const auto relay = context_.directory.find_relay_address(link, binding.server)) {
      const std::size_t overhead =
          (relay->get_family() == AddressFamily::kIpv4 ? kIpv4UdpHeaderSize : kIpv6UdpHeaderSize) +
          kRelayHeaderSize + kMtuProbeOverhead;
      SentProbe& sent = probes_[link];
      // Probes of one size share a nonce, so that several can be in flight.
      if (std::exchange(sent.packet_size, packet_size) != packet_size) {
        sent.nonce = generate_random<std::uint64_t>(context_.random);
      }
      sent.has_returned = false;
      const MtuProbe probe{sent.nonce, packet_size - overhead};
      context_.directory.forward_packet(link, binding.server,
                                        {.traffic_class = TrafficClass::kCheck,
                                         .destination = make_binding_id(context_.own_id, link),
                                         .packet = encode_peer_datagram(probe)});
      return {};
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("link {} has no relay binding", to_underlying(link)));
}

bool MtuProber::handle_probe(LinkId link, const MtuProbe& probe) {
  const auto entry = probes_.find(link);
  if (entry == probes_.end() || entry->second.nonce != probe.nonce) return false;
  entry->second.has_returned = true;
  ++entry->second.returned_count;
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
