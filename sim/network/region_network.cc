#include "sim/network/region_network.h"

namespace roamlink::sim {
namespace {

constexpr Duration kDuplicateDelay = 1ms;

const LinkEpoch& get_epoch(const World& world, Index phone, LinkId link, RunTime time) {
  return world.phones[phone].links[to_underlying(link)].get_epoch(time);
}

Index get_timer(Index shared_link, Direction direction) {
  return 2 * shared_link + to_underlying(direction);
}

}  // namespace

RegionNetwork::RegionNetwork(const World& world, Index region, NetworkListener& listener)
    : world_(world),
      listener_(listener),
      sampler_(derive_seed(world.seed, SeedPurpose::kNetwork, region)),
      link_model_(world, sampler_),
      nat_table_(world) {}

void RegionNetwork::send_from_phone(DatagramPointer datagram, RunTime now) {
  const DatagramOrigin& origin = datagram->origin;
  const LinkEpoch& epoch = get_epoch(world_, origin.phone, origin.path_end.link, now);
  if (!epoch.get_address(origin.family)) {
    listener_.handle_drop(*datagram, DropCause::kNoRoute, DropSide::kSource, now);
    return;
  }
  if (epoch.lan != kNoIndex && send_on_lan(datagram, epoch, now)) return;
  if (datagram->destination.get_scope() == AddressScope::kMulticast) return;
  enter_link(std::move(datagram), epoch, Direction::kUplink, now);
}

void RegionNetwork::enter_link(DatagramPointer datagram, const LinkEpoch& epoch,
                               Direction direction, RunTime now) {
  const SharedLink* link =
      epoch.shared_link == kNoIndex ? nullptr : &world_.shared_links[epoch.shared_link];
  if (link == nullptr || !epoch.is_passing(direction) ||
      world_.scenario.link_profiles[link->profile].shared_queue == QueueDiscipline::kFifo) {
    cross_link(std::move(datagram), epoch, direction, now);
    return;
  }
  FairQueue& queue = fair_links_[get_timer(epoch.shared_link, direction)].queue;
  const Index phone =
      direction == Direction::kUplink ? datagram->origin.phone : datagram->target_phone;
  if (8.0 * static_cast<double>(queue.get_queued_bytes(phone)) >
      link->get_bits_per_second(direction, now) *
          to_seconds(world_.get_profile(epoch).queue_limit)) {
    drop_from_fair_link(*datagram, epoch.shared_link, direction, now);
    return;
  }
  queue.push_entry(phone, {std::move(datagram), &epoch, now});
  serve_fair_link(epoch.shared_link, direction, now);
}

void RegionNetwork::handle_timer(Index timer, RunTime now) {
  serve_fair_link(timer / 2, static_cast<Direction>(timer % 2), now);
}

void RegionNetwork::serve_fair_link(Index shared_link, Direction direction, RunTime now) {
  const Index timer = get_timer(shared_link, direction);
  FairLink& link = fair_links_.at(timer);
  while (!link.queue.is_empty()) {
    const RunTime idle_time = link_model_.get_drain_time(shared_link, direction);
    if (idle_time > now) {
      if (std::exchange(link.timer_time, idle_time) != idle_time)
        listener_.schedule_timer(timer, idle_time);
      return;
    }
    // In real time, a timer that is late must not cost the link capacity.
    const FairQueue::Entry& next = link.queue.get_next_entry();
    const RunTime time = std::max(idle_time, next.entry_time);
    const bool is_served = time - next.entry_time <= world_.get_profile(*next.epoch).queue_limit;
    FairQueue::Entry entry = link.queue.pop_entry(is_served);
    if (is_served) {
      cross_link(std::move(entry.datagram), *entry.epoch, direction, time);
    } else {
      drop_from_fair_link(*entry.datagram, shared_link, direction, time);
    }
  }
}

void RegionNetwork::drop_from_fair_link(const Datagram& datagram, Index shared_link,
                                        Direction direction, RunTime now) {
  link_model_.add_shared_traffic(shared_link, direction, datagram, now);
  const DropSide side =
      direction == Direction::kUplink ? DropSide::kSource : DropSide::kDestination;
  listener_.handle_drop(datagram, DropCause::kQueueFull, side, now);
}

void RegionNetwork::cross_link(DatagramPointer datagram, const LinkEpoch& epoch,
                               Direction direction, RunTime now) {
  if (direction == Direction::kUplink) {
    send_to_core(std::move(datagram), epoch, now);
  } else {
    send_from_core(std::move(datagram), epoch, now);
  }
}

bool RegionNetwork::send_on_lan(DatagramPointer& datagram, const LinkEpoch& epoch, RunTime now) {
  const Lan& lan = world_.lans[epoch.lan];
  if (lan.is_isolated) return false;
  const bool is_multicast = datagram->destination.get_scope() == AddressScope::kMulticast;
  for (const Index phone : lan.phones) {
    if (phone == datagram->origin.phone) continue;
    const std::vector<Link>& links = world_.phones[phone].links;
    for (std::size_t link = 0; link < links.size(); ++link) {
      const LinkEpoch& target_epoch = links[link].get_epoch(now);
      const std::optional<LinkAddress>& address = target_epoch.get_address(datagram->origin.family);
      if (target_epoch.lan != epoch.lan || !address) continue;
      if (!is_multicast && address->local != datagram->destination) continue;
      datagram->target_phone = phone;
      datagram->target_end = {static_cast<LinkId>(link), epoch.lan};
      if (!is_multicast) {
        send_to_lan_member(std::move(datagram), epoch, target_epoch, now);
        return true;
      }
      send_to_lan_member(std::make_unique<Datagram>(*datagram), epoch, target_epoch, now);
    }
  }
  return is_multicast;
}

// An access point forwards over two radio links. A mesh hop is one.
void RegionNetwork::send_to_lan_member(DatagramPointer datagram, const LinkEpoch& sender_epoch,
                                       const LinkEpoch& target_epoch, RunTime now) {
  DatagramOrigin& origin = datagram->origin;
  origin.path_kind = PathKind::kLocal;
  origin.path_end.network = sender_epoch.lan;
  const LinkProfile& profile = world_.get_profile(sender_epoch);
  auto arrival_time =
      link_model_.transmit({origin.phone, origin.path_end.link, Direction::kUplink, sender_epoch,
                            world_.lans[sender_epoch.lan].delay, true},
                           *datagram, now);
  if (arrival_time && profile.kind != LinkKind::kMesh) {
    const Duration first_hop_delay = *arrival_time - now;
    arrival_time = link_model_
                       .transmit({datagram->target_phone, datagram->target_end.link,
                                  Direction::kDownlink, target_epoch, Duration::zero(), true},
                                 *datagram, now)
                       .map([&](RunTime time) { return time + first_hop_delay; });
  }
  if (!arrival_time) {
    listener_.handle_drop(*datagram, arrival_time.error(), DropSide::kDestination, now);
    return;
  }
  deliver(std::move(datagram), *arrival_time);
}

void RegionNetwork::send_to_core(DatagramPointer datagram, const LinkEpoch& epoch, RunTime now) {
  const DatagramOrigin& origin = datagram->origin;
  const std::optional<AddressOwner> owner = find_address_owner(world_, datagram->destination);
  const DropSide side = owner ? DropSide::kSource : DropSide::kDestination;
  if (!world_.get_profile(epoch).has_uplink) {
    listener_.handle_drop(*datagram, DropCause::kNoRoute, side, now);
    return;
  }
  // A datagram for a private address of another network still takes its share of the uplink.
  const auto core_time =
      link_model_.transmit({origin.phone, origin.path_end.link, Direction::kUplink, epoch,
                            world_.get_uplink_delay(epoch)},
                           *datagram, now);
  const LinkAddress& address = *epoch.get_address(origin.family);
  if (!core_time || !owner || address.gateway == kNoIndex) {
    listener_.handle_drop(*datagram, core_time ? DropCause::kNoRoute : core_time.error(), side,
                          now);
    return;
  }
  const bool is_hairpin = owner->kind == OwnerKind::kGateway && owner->index == address.gateway;
  if (is_hairpin && !world_.gateways[address.gateway].has_hairpinning) {
    listener_.handle_drop(*datagram, DropCause::kNatFilter, DropSide::kDestination, now);
    return;
  }
  datagram->source = nat_table_.translate_outbound(address, datagram->destination, now, sampler_);
  if (owner->kind == OwnerKind::kServer &&
      world_.is_cut_off({origin.phone}, {owner->index, true}, *core_time)) {
    listener_.handle_drop(*datagram, DropCause::kPartition, DropSide::kSource, now);
    return;
  }
  if (sampler_.draw_bool(world_.get_profile(epoch).duplicate_share)) {
    listener_.schedule_core_arrival(std::make_unique<Datagram>(*datagram), *owner,
                                    *core_time + kDuplicateDelay);
  }
  listener_.schedule_core_arrival(std::move(datagram), *owner, *core_time);
}

void RegionNetwork::receive_from_core(DatagramPointer datagram, Index gateway, RunTime now) {
  const std::optional<std::uint8_t> slot = nat_table_.translate_inbound(
      gateway, datagram->destination.get_port(), datagram->source, now);
  const LinkEpoch* epoch = slot ? resolve_host(*datagram, gateway, *slot, now) : nullptr;
  if (epoch == nullptr) {
    listener_.handle_drop(*datagram, slot ? DropCause::kNoRoute : DropCause::kNatFilter,
                          DropSide::kDestination, now);
    return;
  }
  const DatagramOrigin& origin = datagram->origin;
  const bool is_from_server = origin.server != kNoIndex;
  if (world_.is_cut_off({is_from_server ? origin.server : origin.phone, is_from_server},
                        {datagram->target_phone}, now)) {
    listener_.handle_drop(*datagram, DropCause::kPartition, DropSide::kSource, now);
    return;
  }
  enter_link(std::move(datagram), *epoch, Direction::kDownlink, now);
}

void RegionNetwork::send_from_core(DatagramPointer datagram, const LinkEpoch& epoch, RunTime now) {
  const auto arrival_time = link_model_.transmit({datagram->target_phone, datagram->target_end.link,
                                                  Direction::kDownlink, epoch, epoch.core_delay},
                                                 *datagram, now);
  if (!arrival_time) {
    listener_.handle_drop(*datagram, arrival_time.error(), DropSide::kDestination, now);
    return;
  }
  deliver(std::move(datagram), *arrival_time);
}

void RegionNetwork::deliver(DatagramPointer datagram, RunTime time) {
  const bool is_running = world_.phones[datagram->target_phone].is_running(time);
  if (!is_running || !can_deliver(*datagram, time)) {
    listener_.handle_drop(*datagram, is_running ? DropCause::kLinkDown : DropCause::kPhoneOff,
                          DropSide::kDestination, time);
    return;
  }
  const LinkEpoch& epoch =
      get_epoch(world_, datagram->target_phone, datagram->target_end.link, time);
  if (sampler_.draw_bool(world_.get_profile(epoch).duplicate_share)) {
    listener_.schedule_delivery(std::make_unique<Datagram>(*datagram), time);
  }
  listener_.schedule_delivery(std::move(datagram), time);
}

const LinkEpoch* RegionNetwork::resolve_host(Datagram& datagram, Index gateway, std::uint8_t slot,
                                             RunTime now) const {
  for (const Index phone : world_.gateways[gateway].phones) {
    const std::vector<Link>& links = world_.phones[phone].links;
    for (std::size_t link = 0; link < links.size(); ++link) {
      const LinkEpoch& epoch = links[link].get_epoch(now);
      const std::optional<LinkAddress>& address =
          epoch.get_address(datagram.destination.get_family());
      if (!address || address->gateway != gateway || address->slot != slot) continue;
      datagram.target_phone = phone;
      datagram.target_end = {static_cast<LinkId>(link), gateway};
      return &epoch;
    }
  }
  return nullptr;
}

bool RegionNetwork::can_deliver(const Datagram& datagram, RunTime time) const {
  const LinkEpoch& epoch = get_epoch(world_, datagram.target_phone, datagram.target_end.link, time);
  const Index network = datagram.origin.path_kind == PathKind::kLocal
                            ? epoch.lan
                            : epoch.get_gateway(datagram.destination.get_family());
  return epoch.passes_downlink && epoch.is_reported_up && network == datagram.target_end.network;
}

}  // namespace roamlink::sim
