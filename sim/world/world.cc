#include "sim/world/world.h"

#include <set>

#include "sim/world/address_plan.h"
#include "sim/world/sampler.h"

namespace roamlink::sim {
namespace {

/// Returns the public address that the link had when it got its local address, since a device does
/// not learn at once that its router has another.
std::optional<SocketAddress> find_mapped_address(const Link& link, const LinkEpoch& epoch) {
  const std::optional<LinkAddress>& current = epoch.get_address(AddressFamily::kIpv4);
  for (const LinkEpoch& earlier : link.epochs) {
    const std::optional<LinkAddress>& address = earlier.get_address(AddressFamily::kIpv4);
    if (current && address && address->local == current->local && address->gateway != kNoIndex) {
      return make_public_address({OwnerKind::kGateway, address->gateway}, AddressFamily::kIpv4,
                                 address->local.get_port());
    }
  }
  return std::nullopt;
}

}  // namespace

TimePoint LocalClock::read(RunTime time) const {
  Duration reading = offset + time + scale_duration(time, drift);
  for (const Step& step : steps) {
    if (step.time <= time) reading += step.size;
  }
  return TimePoint(reading);
}

RunTime LocalClock::find_time(TimePoint reading, RunTime now) const {
  if (reading == kNever) return kEndOfTime;
  const TimePoint current_reading = read(now);
  if (reading <= current_reading) return now;
  const Duration remaining = std::min(reading - current_reading, kEndOfTime);
  constexpr Duration kRoundingMargin = 3ns;
  const RunTime time = now + scale_duration(remaining, 1 / (1 + drift)) + kRoundingMargin;
  for (const Step& step : steps) {
    if (step.time > now && step.time < time) return find_time(reading, step.time);
  }
  return std::min(time, kEndOfTime);
}

Duration Phone::get_suspended_time(RunTime time) const {
  Duration total{};
  for (const PhoneOutage& outage : outages) {
    if (outage.kind == PhoneFaultKind::kSuspend && outage.interval.start <= time)
      total += std::min(time, outage.interval.end) - outage.interval.start;
  }
  for (const LocalClock::Step& step : clock.steps) {
    if (!step.is_hidden && step.time <= time) total += step.size;
  }
  return total;
}

bool Phone::has_outage(PhoneFaultKind kind, RunTime time) const {
  return has_outage(kind, Interval{time, time + 1ns});
}

bool Phone::has_outage(PhoneFaultKind kind, const Interval& interval) const {
  return std::ranges::any_of(outages, [&](const PhoneOutage& outage) {
    return outage.kind == kind && outage.interval.overlaps(interval);
  });
}

bool Phone::is_running(RunTime time) const {
  return !has_outage(PhoneFaultKind::kPowerOff, time) &&
         !has_outage(PhoneFaultKind::kSuspend, time);
}

bool Phone::is_scheduled(RunTime time) const {
  return is_running(time) && !has_outage(PhoneFaultKind::kStall, time);
}

std::vector<RunTime> Phone::list_change_times() const {
  std::set<RunTime> times;
  for (const Link& link : links) {
    for (const LinkEpoch& epoch : link.epochs) times.insert(epoch.start);
  }
  for (const PhoneOutage& outage : outages) {
    times.insert({outage.interval.start, outage.interval.end});
  }
  return {times.begin(), times.end()};
}

const ServerOutage* Server::find_outage(ServerFaultKind kind, RunTime time) const {
  for (const ServerOutage& outage : outages) {
    if (outage.fault.kind == kind && outage.interval.contains(time)) return &outage;
  }
  return nullptr;
}

std::optional<LinkConfig> World::get_link_config(const Link& link, RunTime time) const {
  const LinkEpoch& epoch = link.get_epoch(time);
  if (!epoch.is_reported_up) return std::nullopt;
  const LinkProfile& profile = get_profile(link.epochs.front());
  LinkConfig config{.name = link.name,
                    .kind = profile.kind,
                    .is_metered = profile.is_metered,
                    .mtu = link_mtu,
                    .is_tunnel = profile.is_tunnel,
                    .is_relay_only = profile.is_relay_only};
  for (const std::optional<LinkAddress>& address : epoch.addresses) {
    if (!address) continue;
    const AddressFamily family = address->local.get_family();
    const bool is_hidden =
        profile.is_relay_only || (get_profile(epoch).uses_nat64 && family == AddressFamily::kIpv4);
    config.addresses.push_back(is_hidden ? make_wildcard_address(family, address->local.get_port())
                                         : address->local);
  }
  if (profile.has_port_mapping) config.mapped_address = find_mapped_address(link, epoch);
  return config;
}

bool World::is_cut_off(CoreNode source, CoreNode target, RunTime time) const {
  return std::ranges::any_of(core_partitions, [&](const CorePartition& partition) {
    if (!partition.interval.contains(time)) return false;
    const bool has_source = std::ranges::binary_search(partition.side, source);
    return has_source != std::ranges::binary_search(partition.side, target) &&
           (has_source || !partition.is_one_way);
  });
}

std::optional<Index> World::find_phone(std::string_view name) const {
  const auto phone = std::ranges::find(phones, name, &Phone::name);
  if (phone == phones.end()) return std::nullopt;
  return static_cast<Index>(phone - phones.begin());
}

}  // namespace roamlink::sim
