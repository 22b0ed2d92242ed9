#include "sim/network/link_model.h"

namespace roamlink::sim {
namespace {

Duration get_serialization_time(const Datagram& datagram, double bits_per_second) {
  return scale_duration(1s, 8.0 * static_cast<double>(datagram.get_ip_size()) / bits_per_second);
}

/// A token bucket that is full at `refill_time`. Returns whether it had enough for `datagram`.
bool take_tokens(const LinkProfile& profile, const Datagram& datagram, RunTime& refill_time,
                 RunTime now) {
  if (profile.policer_mbit_s == 0) return true;
  const double bits_per_second = profile.policer_mbit_s * 1e6;
  const RunTime time =
      std::max(refill_time, now) + get_serialization_time(datagram, bits_per_second);
  if (time - now > scale_duration(1s, 8e3 * profile.policer_burst_kb / bits_per_second))
    return false;
  refill_time = time;
  return true;
}

}  // namespace

void add_traffic(TrafficSeries& series, const Datagram& datagram, RunTime now) {
  const auto bucket = static_cast<std::size_t>(now / kBucketLength);
  if (series.size() <= bucket) series.resize(bucket + 1);
  series[bucket][to_underlying(datagram.origin.traffic_class)] += datagram.get_ip_size();
}

tl::expected<RunTime, DropCause> LinkModel::transmit(const Crossing& crossing,
                                                     const Datagram& datagram, RunTime now) {
  if (!crossing.epoch.is_passing(crossing.direction)) return tl::unexpected(DropCause::kLinkDown);
  const LinkProfile& profile = world_.get_profile(crossing.epoch);
  if (datagram.get_ip_size() > profile.path_mtu) return tl::unexpected(DropCause::kMtuExceeded);

  const std::uint64_t link_key = get_link_key(crossing.phone, crossing.link);
  LinkState& state = links_[link_key];
  RunTime& refill_time = state.policer_refill_times[to_underlying(crossing.direction)];
  if (!crossing.is_local && !take_tokens(profile, datagram, refill_time, now)) {
    return tl::unexpected(DropCause::kPoliced);
  }
  const LinkConditions conditions(world_, crossing.phone, crossing.link, crossing.direction,
                                  profile);
  const std::optional<RunTime> queue_exit_time =
      enqueue(crossing, conditions, state, datagram, now);
  if (!queue_exit_time) return tl::unexpected(DropCause::kQueueFull);
  const RunTime departure_time =
      conditions.find_release_time(std::max(*queue_exit_time, wake_radio(profile, state, now)));

  const Link& link = world_.phones[crossing.phone].links[to_underlying(crossing.link)];
  if (!link.get_epoch(departure_time).is_passing(crossing.direction)) {
    return tl::unexpected(DropCause::kLinkDown);
  }
  if (is_lost(profile, 2 * link_key + to_underlying(crossing.direction), departure_time)) {
    return tl::unexpected(DropCause::kLoss);
  }
  RunTime& last_arrival_time =
      state.last_arrival_times[to_underlying(crossing.direction)][crossing.is_local ? 1 : 0];
  const Duration delay = crossing.base_delay + conditions.get_traced_delay(departure_time) +
                         sampler_.draw(TimeRange{{}, profile.jitter});
  last_arrival_time = std::max(last_arrival_time, departure_time + delay);
  const bool is_reordered = sampler_.draw_bool(profile.reorder_share);
  return last_arrival_time + (is_reordered ? profile.reorder_delay : Duration::zero());
}

RunTime LinkModel::wake_radio(const LinkProfile& profile, LinkState& state, RunTime now) {
  if (profile.wake_delay.high == Duration::zero()) return now;
  if (now - state.last_activity_time > profile.idle_timeout) {
    state.awake_time = now + sampler_.draw(profile.wake_delay);
  }
  state.last_activity_time = std::max(now, state.awake_time);
  return state.last_activity_time;
}

// The phone's own queue and the shared one are served at the same time, and the slower one decides.
std::optional<RunTime> LinkModel::enqueue(const Crossing& crossing,
                                          const LinkConditions& conditions, LinkState& state,
                                          const Datagram& datagram, RunTime now) {
  const Duration queue_limit = world_.get_profile(crossing.epoch).queue_limit;
  const auto direction = to_underlying(crossing.direction);
  if (std::exchange(state.trace_profile, crossing.epoch.profile) != crossing.epoch.profile) {
    state.trace_queues = {};
  }
  RunTime drain_time = state.queue_drain_times[direction];
  TraceQueue trace_queue = state.trace_queues[direction];
  if (const DeliveryTrace* trace = conditions.get_trace()) {
    const Duration offset = conditions.get_trace_offset();
    const auto time =
        trace_queue.enqueue_packet(*trace, datagram.get_ip_size(), queue_limit, now + offset);
    if (!time) return std::nullopt;
    drain_time = *time - offset;
  } else {
    if (drain_time - now > queue_limit) return std::nullopt;
    drain_time = std::max(drain_time, now) +
                 get_serialization_time(datagram, conditions.get_line_bits_per_second());
  }
  const std::optional<RunTime> shared_exit_time = enqueue_shared(crossing, datagram, now);
  if (!shared_exit_time) return std::nullopt;
  state.queue_drain_times[direction] = drain_time;
  state.trace_queues[direction] = trace_queue;
  return std::max(*shared_exit_time, drain_time);
}

std::optional<RunTime> LinkModel::enqueue_shared(const Crossing& crossing, const Datagram& datagram,
                                                 RunTime now) {
  const Index shared_link = crossing.epoch.shared_link;
  if (crossing.is_local || shared_link == kNoIndex) return now;
  add_shared_traffic(shared_link, crossing.direction, datagram, now);
  RunTime& drain_time = shared_drain_times_[shared_link][to_underlying(crossing.direction)];
  if (drain_time - now > world_.get_profile(crossing.epoch).queue_limit) return std::nullopt;
  drain_time = world_.shared_links[shared_link].find_transmission_end(
      crossing.direction, std::max(drain_time, now),
      8.0 * static_cast<double>(datagram.get_ip_size()));
  return drain_time;
}

RunTime LinkModel::get_drain_time(Index shared_link, Direction direction) const {
  const auto times = shared_drain_times_.find(shared_link);
  return times == shared_drain_times_.end() ? RunTime{} : times->second[to_underlying(direction)];
}

void LinkModel::add_shared_traffic(Index shared_link, Direction direction, const Datagram& datagram,
                                   RunTime now) {
  add_traffic(shared_traffic_[shared_link][to_underlying(direction)], datagram, now);
  if (datagram.origin.is_copy)
    add_traffic(shared_copy_traffic_[shared_link][to_underlying(direction)], datagram, now);
}

// Time is cut into slots of twice the longest burst. A burst starts in the first half of its slot
// and lasts a quarter of the slot on average.
bool LinkModel::is_lost(const LinkProfile& profile, std::uint64_t link_key, RunTime time) {
  if (profile.max_loss_burst == Duration::zero()) return sampler_.draw_bool(profile.loss);
  const Duration slot_length = 2 * profile.max_loss_burst;
  const std::uint64_t bits = mix_bits(derive_seed(world_.seed, SeedPurpose::kLossBursts, link_key) +
                                      static_cast<std::uint64_t>(time / slot_length));
  if (to_unit_interval(bits) >= 4 * profile.loss) return false;
  Sampler burst_sampler(bits);
  const Duration start = burst_sampler.draw(TimeRange{{}, profile.max_loss_burst});
  const Duration length = burst_sampler.draw(TimeRange{{}, profile.max_loss_burst});
  return Interval{start, start + length}.contains(time % slot_length);
}

}  // namespace roamlink::sim
