#include "port_monitor.h"

#include <absl/algorithm/container.h>

#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/time_util.h"
#include "server/registry_service/port_probe.h"

namespace roamlink {
namespace {

constexpr Duration kProbeInterval = 2s;
/// Short, because it delays the server's exit. The prober does not use the result.
constexpr Duration kProbeTimeout = 150ms;
/// Longer than a server takes to notice that a prober has stopped, plus the prober's first
/// interval.
constexpr std::uint64_t kBlockedIntervalCount = 4;
constexpr std::size_t kProbedServerCount = 2;

/// Returns `target` with only its first address of a family that `prober` has, if there is one. A
/// server counts the probes of all its addresses together, so a second would hide a block of that.
ServerInfo select_probed_addresses(const ServerInfo& prober, ServerInfo target) {
  const auto address =
      std::ranges::find_first_of(target.addresses, prober.addresses, {}, &SocketAddress::get_family,
                                 &SocketAddress::get_family);
  if (address != target.addresses.end()) target.addresses = {*address};
  return target;
}

}  // namespace

void PortMonitor::PortState::record_interval(std::uint64_t response_count, bool is_probed) {
  const bool is_silent = std::exchange(response_count_, response_count) == response_count;
  silent_interval_count_ = is_silent && is_probed ? silent_interval_count_ + 1 : 0;
}

bool PortMonitor::PortState::is_blocked() const {
  return silent_interval_count_ >= kBlockedIntervalCount;
}

PortMonitor::PortMonitor(ServerId own_id, std::function<ServerSnapshot()> take_snapshot)
    : own_id_(own_id),
      take_snapshot_(std::move(take_snapshot)),
      thread_(std::bind_front(&PortMonitor::run_loop, this)) {}

void PortMonitor::run_loop(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, kProbeInterval,
                             [&] { return stop_token.stop_requested(); })) {
    run_interval();
  }
}

void PortMonitor::run_interval() {
  const ServerSnapshot snapshot = take_snapshot_();
  std::vector<const ServerInfo*> ring;
  for (const ServerInfo& server : snapshot.pool_map->get_servers()) {
    if (server.state != ServerState::kLost && server.state != ServerState::kPending) {
      ring.push_back(&server);
    }
  }
  const auto own_entry = std::ranges::find(ring, own_id_, &ServerInfo::id);
  const bool is_in_ring = own_entry != ring.end();
  std::ranges::rotate(ring, own_entry);
  const auto others = std::span(ring).subspan(is_in_ring ? 1 : ring.size());
  const std::size_t count = std::min(others.size(), kProbedServerCount);
  // A server that cannot read its database does not replicate, so it cannot tell who is up.
  const bool is_probed =
      snapshot.registry.storage_error.empty() &&
      std::ranges::any_of(others.last(count), [&](const ServerInfo* prober) {
        return !absl::c_linear_search(snapshot.registry.unreachable_servers, prober->id);
      });
  std::uint64_t relay_response_count = 0;
  for (const RelayStats& stats : snapshot.relay_threads) {
    relay_response_count += stats.stun_response_count;
  }
  registry_port_.record_interval(snapshot.registry.counters.stun_response_count, is_probed);
  relay_port_.record_interval(relay_response_count, is_probed);
  std::vector<ServerInfo> targets;
  for (const ServerInfo* server : others.first(count)) {
    targets.push_back(select_probed_addresses(*ring.front(), *server));
  }
  std::ignore = find_silent_ports(targets, kProbeTimeout);
}

}  // namespace roamlink
