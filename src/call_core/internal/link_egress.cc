#include "call_core/internal/link_egress.h"

#include <algorithm>
#include <utility>

#include "call_core/ip_overhead.h"

namespace roamlink::call_core {
namespace {

struct BudgetRule {
  double bytes_per_s;
  double connection_bytes_per_s;
  double burst_s;
  // By default about 100 packets, whose answers delay a frame by a few milliseconds at most.
  double max_burst_size = 10000;

  [[nodiscard]] double get_rate(std::size_t connection_count) const {
    return bytes_per_s + connection_bytes_per_s * static_cast<double>(connection_count);
  }
};

// A burst holds several rounds of probes over every relay of a few peers.
constexpr BudgetRule kRecoveryRule{2000, 100, 2};
// A connection's keepalive needs about 15 bytes per second.
constexpr BudgetRule kUpkeepRule{200, 50, 0.5};
// The burst is a window, with which a dispatcher ends thousands of calls within a second.
constexpr BudgetRule kSignalingRule{2000, 30, 3, 24000};
// A new connection brings the bytes of its setup, so that many at once do not wait for each other.
constexpr double kSetupSize = 500;
// Behind a queue every answer is late, so all devices on the link would recover at once, and keep
// the queue full. Their requests cost once more for each this much backlog.
constexpr Duration kBacklogPerCostFactor = 2ms;
constexpr double kMaxCostFactor = 40;
// Leaves room for keepalives, their responses and new calls.
constexpr double kMaxBoundedCostFactor = 4;
// After a move, the link is left to the calls of all devices that have moved to it.
constexpr Duration kUpkeepPause = 2s;
constexpr Duration kExplorationPause = 10s;
// Per connection. The pauses of all devices that have moved end within a few seconds.
constexpr Duration kContendedExplorationTimePerByte = 200ms;
// The end of a congestion is not known in advance.
constexpr Duration kCongestionCheckInterval = 1s;

TokenBucket create_budget(const BudgetRule& rule) {
  return {rule.bytes_per_s, rule.bytes_per_s * rule.burst_s};
}

void scale_budget(TokenBucket& budget, const BudgetRule& rule, std::size_t connection_count,
                  TimePoint now) {
  const double rate = rule.get_rate(connection_count);
  budget.set_limits(rate, std::min(rate * rule.burst_s, rule.max_burst_size), now);
}

}  // namespace

LinkEgress::LinkEgress(LinkId link, DatagramSink& sink, LinkMonitor& monitor)
    : link_(link),
      sink_(sink),
      monitor_(monitor),
      response_budget_(create_budget(kRecoveryRule)),
      signaling_budget_(create_budget(kSignalingRule)),
      recovery_budget_(create_budget(kRecoveryRule)),
      upkeep_budget_(create_budget(kUpkeepRule)) {}

void LinkEgress::set_connection_count(std::size_t connection_count, TimePoint now) {
  scale_budget(response_budget_, kRecoveryRule, connection_count, now);
  scale_budget(signaling_budget_, kSignalingRule, connection_count, now);
  scale_budget(recovery_budget_, kRecoveryRule, connection_count, now);
  scale_budget(upkeep_budget_, kUpkeepRule, connection_count, now);
  const std::size_t previous_count = std::exchange(connection_count_, connection_count);
  if (connection_count <= previous_count) return;
  for (TokenBucket* budget : {&response_budget_, &signaling_budget_, &recovery_budget_})
    budget->add_tokens(kSetupSize * static_cast<double>(connection_count - previous_count));
}

void LinkEgress::mark_due(PacketSource& source, Priority priority) {
  const auto [entry, is_new] = entries_.try_emplace({&source, priority});
  if (!is_new) return;
  Queue& queue = queues_.at(to_underlying(priority));
  // Otherwise the queue waits for its budget, and the timeout is set.
  if (queue.empty()) next_timeout_ = kDistantPast;
  entry->second = queue.insert(queue.end(), &source);
}

void LinkEgress::remove_source(PacketSource& source) {
  for (std::size_t index = 0; index < kPriorityCount; ++index) {
    if (auto entry = entries_.extract({&source, static_cast<Priority>(index)}))
      queues_.at(index).erase(entry.mapped());
  }
}

TimePoint LinkEgress::get_ready_time(Priority priority, TimePoint now) const {
  switch (priority) {
    case Priority::kResponse:
      return response_budget_.get_available_time(0, now);
    case Priority::kSilentResponse:
      return response_budget_.get_available_time(response_budget_.get_capacity() / 2, now);
    case Priority::kSignaling:
      return signaling_budget_.get_available_time(0, now);
    case Priority::kRecovery:
      return recovery_budget_.get_available_time(0, now);
    case Priority::kPreparation:
      return recovery_budget_.get_available_time(recovery_budget_.get_capacity() * 3 / 4, now);
    case Priority::kUpkeep:
      return std::max({upkeep_budget_.get_available_time(0, now),
                       monitor_.get_move_time() + kUpkeepPause, pause_end_time_});
    case Priority::kExploration:
      if (monitor_.is_uplink_congested(now)) return now + kCongestionCheckInterval;
      return std::max({upkeep_budget_.get_available_time(upkeep_budget_.get_capacity() / 2, now),
                       monitor_.get_move_time() + kExplorationPause, pause_end_time_,
                       exploration_time_});
    default:
      return now;
  }
}

double LinkEgress::get_cost_factor(TimePoint now) const {
  return std::min(1 + to_seconds(monitor_.get_backlog(now)) / to_seconds(kBacklogPerCostFactor),
                  kMaxCostFactor);
}

double LinkEgress::get_bounded_cost_factor(TimePoint now) const {
  return std::min(get_cost_factor(now), kMaxBoundedCostFactor);
}

void LinkEgress::record_signaling_answer(std::size_t size, TimePoint now) {
  signaling_budget_.add_tokens(static_cast<double>(size + kIpv4UdpHeaderSize) *
                               get_bounded_cost_factor(now));
  if (!queues_.at(to_underlying(Priority::kSignaling)).empty()) next_timeout_ = kDistantPast;
}

void LinkEgress::charge_bytes(Priority priority, std::size_t size, TimePoint now) {
  const auto byte_count = static_cast<double>(size);
  switch (priority) {
    case Priority::kResponse:
      return response_budget_.consume(byte_count, now);
    case Priority::kSilentResponse:
      return response_budget_.consume(byte_count * get_bounded_cost_factor(now), now);
    case Priority::kSignaling:
      return signaling_budget_.consume(byte_count * get_bounded_cost_factor(now), now);
    case Priority::kRecovery:
    case Priority::kPreparation:
      return recovery_budget_.consume(byte_count * get_cost_factor(now), now);
    case Priority::kExploration:
      if (monitor_.get_snapshot(now).uplink.is_contended) {
        exploration_time_ = now + static_cast<int>(size) * kContendedExplorationTimePerByte /
                                      std::max(static_cast<int>(connection_count_), 1);
      }
      [[fallthrough]];
    case Priority::kUpkeep:
      return upkeep_budget_.consume(byte_count * get_bounded_cost_factor(now), now);
    case Priority::kFile:
      return monitor_.record_file_bytes(size, now);
    default:
      return;
  }
}

void LinkEgress::send_datagram(const Transmit& transmit, Priority priority, TimePoint now) {
  const bool is_ipv4 = transmit.route.remote.get_family() == AddressFamily::kIpv4;
  charge_bytes(priority,
               transmit.datagram.size() + (is_ipv4 ? kIpv4UdpHeaderSize : kIpv6UdpHeaderSize), now);
  sink_.send_datagram(transmit.route, transmit.traffic_class, transmit.datagram);
}

bool LinkEgress::try_consume(Priority priority, std::size_t size, TimePoint now) {
  if (get_ready_time(priority, now) > now) return false;
  charge_bytes(priority, size, now);
  return true;
}

void LinkEgress::flush_queue(Priority priority, TimePoint now) {
  Queue& queue = queues_.at(to_underlying(priority));
  DatagramBuffer buffer;
  while (!queue.empty() && get_ready_time(priority, now) <= now) {
    PacketSource& source = *queue.front();
    queue.pop_front();
    entries_.erase({&source, priority});
    if (const std::optional<Transmit> transmit =
            source.poll_transmit(link_, priority, buffer, now)) {
      send_datagram(*transmit, priority, now);
      mark_due(source, priority);
    }
  }
}

void LinkEgress::flush_packets(TimePoint now) {
  if (now < next_timeout_) return;
  for (std::size_t index = 0; index < kPriorityCount; ++index)
    flush_queue(static_cast<Priority>(index), now);
  next_timeout_ = kNever;
  for (std::size_t index = 0; index < kPriorityCount; ++index) {
    if (!queues_.at(index).empty())
      next_timeout_ = std::min(next_timeout_, get_ready_time(static_cast<Priority>(index), now));
  }
}

}  // namespace roamlink::call_core
