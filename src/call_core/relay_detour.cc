#include "call_core/relay_detour.h"

#include <algorithm>
#include <optional>

namespace roamlink {
namespace {

/// Returns the extra delay of `link` to `server`, if it has a binding there.
std::optional<Duration> find_extra_delay(const LinkCandidates& link, ServerId server) {
  const auto* binding = std::ranges::find(link.bindings, server, &RelayBinding::server);
  if (binding == link.bindings.end()) return std::nullopt;
  return binding->extra_delay;
}

/// Returns the extra delay of `link` to the nearest relay of `other`, if it has a binding there.
std::optional<Duration> find_detour(const LinkCandidates& link, const LinkCandidates& other) {
  const auto* nearest = std::ranges::min_element(other.bindings, {}, &RelayBinding::extra_delay);
  return nearest == other.bindings.end() ? std::nullopt : find_extra_delay(link, nearest->server);
}

}  // namespace

Duration get_relay_detour(const LinkCandidates& local, const RelayBinding& binding) {
  return find_extra_delay(local, binding.server).value_or(binding.extra_delay) +
         binding.extra_delay;
}

Duration get_shortest_detour(const LinkCandidates& local, const LinkCandidates* remote) {
  if (remote == nullptr) return {};
  return std::min(find_detour(local, *remote).value_or(Duration{}),
                  find_detour(*remote, local).value_or(Duration{}));
}

std::optional<ReturnDetour> find_return_detour(const LinkCandidates& local,
                                               const LinkCandidates& remote,
                                               const RelayBinding& outbound, ServerId relay) {
  const std::optional<Duration> local_delay = find_extra_delay(local, relay);
  if (!local_delay) return std::nullopt;
  std::optional<Duration> remote_delay = find_extra_delay(remote, relay);
  for (const RelayBinding& binding : remote.bindings) {
    const std::optional<Duration> common_delay = find_extra_delay(local, binding.server);
    if (!remote_delay && common_delay)
      remote_delay = binding.extra_delay + *local_delay - *common_delay;
  }
  if (!remote_delay) return std::nullopt;
  return ReturnDetour{*local_delay + *remote_delay, 2 * (*remote_delay - outbound.extra_delay)};
}

Duration get_outbound_detour(const LinkCandidates& local, const LinkCandidates& remote,
                             const RelayBinding& outbound, ServerId relay) {
  const std::optional<ReturnDetour> inbound = find_return_detour(local, remote, outbound, relay);
  if (!inbound) return {};
  const Duration detour = has_measured_relay(local, outbound)
                              ? get_relay_detour(local, outbound) - inbound->to_pool_delays
                              : -inbound->to_outbound_delay;
  // The extra delay of each of the two links is rounded down to this unit.
  constexpr decltype(RelayBinding::extra_delay) kResolution{1};
  return detour > Duration{} ? detour + 2 * kResolution : Duration{};
}

bool has_measured_relay(const LinkCandidates& local, const RelayBinding& binding) {
  return find_extra_delay(local, binding.server).has_value();
}

bool shares_nearest_relays(const LinkCandidates& local, const LinkCandidates* remote) {
  return remote != nullptr && find_detour(local, *remote) && find_detour(*remote, local);
}

}  // namespace roamlink
