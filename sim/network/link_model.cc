#include "sim/network/link_model.h"

namespace roamlink::sim {
namespace {

Duration get_serialization_time(const Datagram& datagram, double bits_per_second) {
  return scale_duration(1s, 8.0 * static_cast<double>(datagram.get_ip_size()) / bits_per_second);
}

bool is_passing(const LinkEpoch& epoch, Direction direction) {
  return epoch.is_reported_up &&
         (direction == Direction::kUplink ? epoch.passes_uplink : epoch.passes_downlink);
}

}  // namespace

void add_traffic(TrafficSeries& series, const Datagram& datagram, RunTime now) {
  const auto bucket = static_cast<std::size_t>(now / kBucketLength);
  if (series.size() <= bucket) series.resize(bucket + 1);
  series[bucket][to_underlying(datagram.origin.traffic_class)] += datagram.get_ip_size();
}

tl::expected<RunTime, DropCause> LinkModel::transmit(const Crossing& crossing,
                                                     const Datagram& datagram, RunTime now) {
  if (!is_passing(crossing.epoch, crossing.direction)) return tl::unexpected(DropCause::kLinkDown);
  const LinkProfile& profile = world_.get_profile(crossing.epoch);
  if (datagram.get_ip_size() > profile.path_mtu) return tl::unexpected(DropCause::kMtuExceeded);

  const std::uint64_t link_key = crossing.phone * kMaxLinkCount + to_underlying(crossing.link);
  LinkState& state = links_[link_key];
  const std::optional<RunTime> queue_exit_time = enqueue(crossing, state, datagram, now);
  if (!queue_exit_time) return tl::unexpected(DropCause::kQueueFull);
  const RunTime departure_time =
      skip_stall(profile, link_key, std::max(*queue_exit_time, wake_radio(profile, state, now)));

  const Link& link = world_.phones[crossing.phone].links[to_underlying(crossing.link)];
  if (!is_passing(link.get_epoch(departure_time), crossing.direction)) {
    return tl::unexpected(DropCause::kLinkDown);
  }
  if (is_lost(profile, 2 * link_key + to_underlying(crossing.direction), departure_time)) {
    return tl::unexpected(DropCause::kLoss);
  }
  RunTime& last_arrival_time =
      state.last_arrival_times[to_underlying(crossing.direction)][crossing.is_local ? 1 : 0];
  last_arrival_time = std::max(last_arrival_time, departure_time + crossing.base_delay +
                                                      sampler_.draw(TimeRange{{}, profile.jitter}));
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
std::optional<RunTime> LinkModel::enqueue(const Crossing& crossing, LinkState& state,
                                          const Datagram& datagram, RunTime now) {
  const LinkProfile& profile = world_.get_profile(crossing.epoch);
  const auto direction = to_underlying(crossing.direction);
  RunTime& own_drain_time = state.queue_drain_times[direction];
  if (own_drain_time - now > profile.queue_limit) return std::nullopt;

  RunTime exit_time = now;
  const Index shared_link = crossing.is_local ? kNoIndex : crossing.epoch.shared_link;
  if (shared_link != kNoIndex) {
    add_traffic(shared_traffic_[shared_link][direction], datagram, now);
    RunTime& drain_time = shared_drain_times_[shared_link][direction];
    if (drain_time - now > profile.queue_limit) return std::nullopt;
    drain_time = std::max(drain_time, now) +
                 get_serialization_time(datagram, world_.shared_links[shared_link].bits_per_second);
    exit_time = drain_time;
  }
  own_drain_time =
      std::max(own_drain_time, now) + get_serialization_time(datagram, profile.rate_mbit_s * 1e6);
  return std::max(exit_time, own_drain_time);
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

// Each interval has one stall, in both directions.
RunTime LinkModel::skip_stall(const LinkProfile& profile, std::uint64_t link_key,
                              RunTime time) const {
  if (profile.max_stall == Duration::zero()) return time;
  const auto slot = time / profile.stall_interval;
  Sampler stall_sampler(derive_seed(world_.seed, SeedPurpose::kStalls, link_key) +
                        static_cast<std::uint64_t>(slot));
  const Duration length = stall_sampler.draw(TimeRange{{}, profile.max_stall});
  const RunTime start = slot * profile.stall_interval +
                        stall_sampler.draw(TimeRange{{}, profile.stall_interval - length});
  return Interval{start, start + length}.contains(time) ? start + length : time;
}

}  // namespace roamlink::sim
