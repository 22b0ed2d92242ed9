#include <cmath>
#include <map>
#include <numeric>

#include "sim/world/build_steps.h"

namespace roamlink::sim {
namespace {

constexpr auto kIpv4Index = static_cast<std::size_t>(AddressFamily::kIpv4);

void split_epoch(Link& link, RunTime time) {
  if (time >= kEndOfTime) return;
  const auto next = std::ranges::upper_bound(link.epochs, time, {}, &LinkEpoch::start);
  LinkEpoch epoch = *std::prev(next);
  if (epoch.start == time) return;
  epoch.start = time;
  link.epochs.insert(next, epoch);
}

template <typename Function>
void modify_epochs(Link& link, const Interval& interval, const Function& modify) {
  if (interval.start >= interval.end) return;
  split_epoch(link, interval.start);
  split_epoch(link, interval.end);
  for (LinkEpoch& epoch : link.epochs) {
    if (interval.contains(epoch.start)) modify(epoch);
  }
}

/// One occurrence of a fault on one phone.
struct Victim {
  Index phone = 0;
  Interval interval;
};

/// A link that stops or starts using a NAT address.
struct AddressChange {
  RunTime time{};
  Index region = 0;
  Link* link = nullptr;
  LinkAddress address;
};

class FaultBuilder {
 public:
  FaultBuilder(World& world, NetworkFactory& factory)
      : world_(world), factory_(factory), sampler_(derive_seed(world.seed, SeedPurpose::kFaults)) {}

  void apply(const Fault& fault, const LinkFailure& failure) {
    for (const Victim& victim : select_victims(fault, failure.phones)) {
      for (Link* link : select_links(victim.phone, failure.links)) {
        fail_link(victim, *link, failure);
      }
    }
    finish_address_changes(failure.reassigns_addresses, /*keeps_local_address=*/false);
  }

  void apply(const Fault& fault, const NatRebind& rebind) {
    for (const Victim& victim : select_victims(fault, rebind.phones)) {
      for (Link* link : select_links(victim.phone, rebind.links)) rebind_link(victim, *link);
    }
    finish_address_changes(rebind.reassigns_addresses, /*keeps_local_address=*/true);
  }

  void apply(const Fault& fault, const LinkChange& change) {
    for (const Victim& victim : select_victims(fault, change.phones)) {
      for (Link* link : select_links(victim.phone, change.links)) {
        const Duration delay = sampler_.draw(world_.scenario.link_profiles[change.profile].delay);
        modify_epochs(*link, victim.interval, [&](LinkEpoch& epoch) {
          epoch.profile = static_cast<Index>(change.profile);
          epoch.core_delay = delay;
        });
      }
    }
  }

  void apply(const Fault& fault, const SharedRateChange& change) {
    for (SharedLink& link : world_.shared_links) {
      if (!change.links.empty() && std::ranges::count(change.links, link.profile) == 0) continue;
      for (const Interval& interval : draw_intervals(fault)) {
        const double factor = sampler_.draw(change.factor);
        if (change.direction != FailureDirection::kDownlink)
          link.scale_rate(Direction::kUplink, interval, factor);
        if (change.direction != FailureDirection::kUplink)
          link.scale_rate(Direction::kDownlink, interval, factor);
      }
    }
  }

  void apply(const Fault& fault, const PhoneFault& phone_fault) {
    for (const Victim& victim : select_victims(fault, phone_fault.phones)) {
      Phone& phone = world_.phones[victim.phone];
      phone.outages.push_back({phone_fault.kind, victim.interval});
      const Interval& interval = victim.interval;
      if (phone_fault.kind == PhoneFaultKind::kClockStep)
        phone.clock.steps.push_back({interval.start, interval.get_length(), phone_fault.is_hidden});
      if (phone_fault.clock_loss > Duration::zero()) {
        phone.clock.steps.push_back(
            {interval.end, -std::min(phone_fault.clock_loss, interval.get_length())});
      }
      std::ranges::sort(phone.clock.steps, {}, &LocalClock::Step::time);
    }
  }

  void apply(const Fault& fault, ServerFault server_fault) {
    std::vector<std::size_t>& indexes = server_fault.servers.indexes;
    if (indexes.empty()) {
      indexes.resize(world_.servers.size());
      std::iota(indexes.begin(), indexes.end(), 0);
      sampler_.shuffle(indexes);
      indexes.resize(server_fault.servers.count);
    }
    std::vector<CoreNode> side;
    if (server_fault.phones) {
      for (const Index phone : select_phones(*server_fault.phones)) side.push_back({phone});
      for (const std::size_t index : indexes) side.push_back({static_cast<Index>(index), true});
      std::ranges::sort(side);
    }
    for (const Interval& interval : draw_intervals(fault)) {
      for (const std::size_t index : indexes) {
        world_.servers[index].outages.push_back({server_fault, interval});
      }
      if (!side.empty())
        world_.core_partitions.push_back({interval, side, server_fault.is_one_way});
    }
  }

 private:
  std::vector<Interval> draw_intervals(const Fault& fault) {
    std::vector<Interval> intervals;
    RunTime start = sampler_.draw(fault.start);
    for (std::size_t ordinal = 0; ordinal < fault.repeat_count; ++ordinal, start += fault.period) {
      intervals.push_back(
          {start, fault.duration ? start + sampler_.draw(*fault.duration) : kEndOfTime});
    }
    return intervals;
  }

  std::vector<Index> select_phones(const PhoneSelector& selector) {
    const Index first_phone = get_first_phone(world_.scenario, selector.population);
    std::vector<Index> phones;
    for (const std::size_t index : selector.indexes) {
      phones.push_back(first_phone + static_cast<Index>(index));
    }
    if (!phones.empty()) return phones;

    phones.resize(world_.scenario.populations[selector.population].count);
    std::iota(phones.begin(), phones.end(), first_phone);
    const std::uint64_t order_seed = sampler_.get_generator()();
    std::ranges::stable_sort(phones, {}, [&](Index phone) {
      const std::array groups = {phone, world_.phones[phone].crew, world_.phones[phone].region};
      return mix_bits(order_seed + groups[static_cast<std::size_t>(selector.grouping)]);
    });
    const auto share_count = std::llround(selector.share * static_cast<double>(phones.size()));
    phones.resize(std::min(phones.size(), selector.count.value_or(share_count)));
    return phones;
  }

  std::vector<Victim> select_victims(const Fault& fault, const PhoneSelector& selector) {
    std::vector<Victim> victims;
    for (const Index phone : select_phones(selector)) {
      for (const Interval& interval : draw_intervals(fault)) victims.push_back({phone, interval});
    }
    return victims;
  }

  std::vector<Link*> select_links(Index phone, const std::vector<std::size_t>& profiles) {
    std::vector<Link*> links;
    for (Link& link : world_.phones[phone].links) {
      if (profiles.empty() || std::ranges::count(profiles, link.epochs.front().profile) > 0) {
        links.push_back(&link);
      }
    }
    return links;
  }

  [[nodiscard]] bool has_other_uplink(Index phone, const Link& failed_link, RunTime time) const {
    return std::ranges::any_of(world_.phones[phone].links, [&](const Link& link) {
      const LinkEpoch& epoch = link.get_epoch(time);
      return &link != &failed_link && epoch.is_working() && world_.get_profile(epoch).has_uplink;
    });
  }

  void fail_link(const Victim& victim, Link& link, const LinkFailure& failure) {
    Interval outage = victim.interval;
    std::optional<std::size_t> next_profile;
    if (failure.has_new_address) next_profile = link.epochs.front().profile;
    const bool reattaches =
        failure.reattach_profile && !has_other_uplink(victim.phone, link, outage.start);
    if (reattaches) {
      next_profile = failure.reattach_profile;
      outage.end = outage.start + sampler_.draw(failure.reattach_delay);
    }
    modify_epochs(link, outage, [&](LinkEpoch& epoch) {
      if (failure.direction != FailureDirection::kDownlink) epoch.passes_uplink = false;
      if (failure.direction != FailureDirection::kUplink) epoch.passes_downlink = false;
    });
    if (failure.signal_delay) {
      modify_epochs(link, {outage.start + sampler_.draw(*failure.signal_delay), outage.end},
                    [](LinkEpoch& epoch) { epoch.is_reported_up = false; });
    }
    const bool is_permanent = outage.end == kEndOfTime;
    if (is_permanent || next_profile) record_change(released_, victim.phone, link, outage.start);
    if (!is_permanent && next_profile) {
      move_link(victim.phone, link, static_cast<Index>(*next_profile), outage.end);
    }
    if (reattaches && failure.has_new_address && victim.interval.end > outage.end &&
        victim.interval.end < kEndOfTime) {
      move_link(victim.phone, link, link.epochs.front().profile, victim.interval.end);
    }
  }

  /// Attaches `link` to a new network from `time` on.
  void move_link(Index phone, Link& link, Index profile, RunTime time) {
    if (!world_.scenario.link_profiles[profile].has_uplink) return;
    AccessNetwork network =
        factory_.create_network(world_.phones[phone].region, profile, false, sampler_);
    const std::size_t subnet = profile * kMaxLinkCount + 1 + sampler_.draw_index(kMaxLinkCount - 1);
    const LinkEpoch attachment = factory_.attach_link(network, subnet, sampler_);
    modify_epochs(link, {time, kEndOfTime}, [&](LinkEpoch& epoch) {
      epoch.profile = attachment.profile;
      epoch.core_delay = attachment.core_delay;
      epoch.shared_link = attachment.shared_link;
      epoch.lan = attachment.lan;
      epoch.addresses = attachment.addresses;
    });
    record_change(acquired_, phone, link, time);
  }

  void rebind_link(const Victim& victim, Link& link) {
    const RunTime time = victim.interval.start;
    const std::optional<LinkAddress> old_address = find_nat_address(link, time);
    if (!old_address) return;
    record_change(released_, victim.phone, link, time);
    LinkAddress new_address = *old_address;
    new_address.gateway = factory_.clone_gateway(old_address->gateway);
    replace_address(link, time, *old_address, new_address);
    record_change(acquired_, victim.phone, link, time);
  }

  [[nodiscard]] std::optional<LinkAddress> find_nat_address(const Link& link, RunTime time) const {
    const LinkEpoch& epoch = link.get_epoch(time);
    const Index gateway = epoch.get_gateway(AddressFamily::kIpv4);
    if (gateway == kNoIndex || world_.gateways[gateway].nat_type == NatType::kNone) return {};
    return epoch.addresses[kIpv4Index];
  }

  void record_change(std::vector<AddressChange>& changes, Index phone, Link& link, RunTime time) {
    if (const std::optional<LinkAddress> address = find_nat_address(link, time)) {
      changes.push_back({time, world_.phones[phone].region, &link, *address});
    }
  }

  /// Replaces the gateway and slot of `old_address`, and its local address if that differs.
  static void replace_address(Link& link, RunTime time, const LinkAddress& old_address,
                              const LinkAddress& new_address) {
    modify_epochs(link, {time, kEndOfTime}, [&](LinkEpoch& epoch) {
      if (epoch.addresses[kIpv4Index] == old_address) epoch.addresses[kIpv4Index] = new_address;
    });
  }

  /// Gives each link that acquired an address the one that another link of its region released
  /// last. The NAT's mappings stay, so datagrams for the former owner reach the new one.
  void finish_address_changes(bool reassigns_addresses, bool keeps_local_address) {
    std::vector<AddressChange> released = std::exchange(released_, {});
    std::vector<AddressChange> acquired = std::exchange(acquired_, {});
    if (!reassigns_addresses) return;
    std::ranges::stable_sort(released, {}, &AddressChange::time);
    std::ranges::stable_sort(acquired, {}, &AddressChange::time);
    std::map<Index, std::vector<AddressChange>> unused_by_region;
    auto next_release = released.begin();
    for (const AddressChange& taker : acquired) {
      for (; next_release != released.end() && next_release->time <= taker.time; ++next_release) {
        unused_by_region[next_release->region].push_back(*next_release);
      }
      std::vector<AddressChange>& unused = unused_by_region[taker.region];
      const auto giver = std::find_if(unused.rbegin(), unused.rend(), [&](const auto& change) {
        return change.link != taker.link && is_unused(change, taker.time);
      });
      if (giver == unused.rend()) continue;
      LinkAddress address = giver->address;
      holders_[{address.gateway, address.slot}] = taker.link;
      replace_address(*giver->link, taker.time, address, {.local = address.local});
      if (keeps_local_address) address.local = taker.address.local;
      replace_address(*taker.link, taker.time, taker.address, address);
      unused.erase(std::next(giver).base());
    }
  }

  /// Returns whether no link passes a datagram through the released address from `time` on.
  [[nodiscard]] bool is_unused(const AddressChange& release, RunTime time) const {
    const auto holder = holders_.find({release.address.gateway, release.address.slot});
    if (holder != holders_.end() && holder->second != release.link) return false;
    const RunTime first_start = release.link->get_epoch(time).start;
    return std::ranges::none_of(release.link->epochs, [&](const LinkEpoch& epoch) {
      return epoch.start >= first_start && (epoch.passes_uplink || epoch.passes_downlink) &&
             epoch.get_gateway(AddressFamily::kIpv4) == release.address.gateway;
    });
  }

  World& world_;
  NetworkFactory& factory_;
  Sampler sampler_;
  std::vector<AddressChange> released_;
  std::vector<AddressChange> acquired_;
  /// The link that last took over each gateway and slot, so that overlapping faults cannot give
  /// one address to two links.
  std::map<std::pair<Index, std::uint8_t>, const Link*> holders_;
};

}  // namespace

void apply_faults(World& world, NetworkFactory& factory) {
  std::vector<Fault> faults = world.scenario.faults;
  // Rate changes come last, since a reattachment can add a shared link.
  std::ranges::stable_sort(faults, {}, [](const Fault& fault) {
    return std::pair(std::holds_alternative<SharedRateChange>(fault.effect), fault.start.low);
  });
  FaultBuilder builder(world, factory);
  for (const Fault& fault : faults) {
    std::visit([&](const auto& effect) { builder.apply(fault, effect); }, fault.effect);
  }
}

}  // namespace roamlink::sim
