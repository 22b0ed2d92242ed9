#include "platform/network/link_discovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "base/time_util.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kFailedProbeInterval = 10s;

}  // namespace

LinkDiscovery::LinkDiscovery(EventLoop& loop, NetworkChangeSubscription subscription,
                             NetworkOptions options, std::vector<SocketAddress> server_addresses,
                             Listener listener, LogFunction log)
    : loop_(loop),
      subscription_(std::move(subscription)),
      options_(std::move(options)),
      server_addresses_(std::move(server_addresses)),
      listener_(std::move(listener)),
      log_(std::move(log)),
      retry_timer_(loop, [this] { update_links_or_log(); }),
      watcher_(loop, subscription_.get_descriptor(), [this] { update_links_or_log(); }) {}

void LinkDiscovery::update_links_or_log() {
  const Result<void> result = update_links();
  const std::string error = result ? "" : result.error().message;
  if (std::exchange(logged_error_, error) != error && !result) log_(LogLevel::kWarning, error);
}

Result<void> LinkDiscovery::update_links() {
  retry_timer_.set_deadline(read_clock() + kRetryInterval);
  subscription_.discard_notifications();
  Result<std::vector<NetworkInterface>> interfaces = read_network_interfaces();
  if (!interfaces) return tl::unexpected(interfaces.error());
  const TimePoint carrier_timeout = keep_links_without_carrier(*interfaces, read_clock());

  Result<void> result;
  std::vector<OpenLink> links;
  std::vector<SelectedLink> selected_links = select_links(*interfaces, options_, server_addresses_);
  std::erase_if(address_states_, [&](const auto& entry) {
    return std::ranges::count(selected_links, entry.first, &SelectedLink::interface_index) == 0;
  });
  bool has_deferred_change = false;
  for (SelectedLink& selected : selected_links) {
    has_deferred_change |= select_addresses(selected);
    if (Result<OpenLink> link = open_link(std::move(selected))) {
      links.push_back(std::move(*link));
    } else {
      result = tl::unexpected(link.error());
    }
  }
  if (std::exchange(links_, links) != links) listener_.on_links(std::move(links));
  std::erase_if(sockets_, [&](const auto& entry) {
    return std::ranges::count(*interfaces, entry.first.first, &NetworkInterface::index) == 0;
  });
  const bool needs_retry = !result || has_deferred_change;
  retry_timer_.set_deadline(
      std::min(carrier_timeout, needs_retry ? read_clock() + kRetryInterval : kNever));
  return result;
}

TimePoint LinkDiscovery::keep_links_without_carrier(std::span<NetworkInterface> interfaces,
                                                    TimePoint now) {
  std::map<int, TimePoint> previous_times = std::exchange(carrier_loss_times_, {});
  TimePoint timeout = kNever;
  for (NetworkInterface& interface : interfaces) {
    if (!interface.lacks_carrier ||
        std::ranges::count(links_, interface.index, &OpenLink::interface_index) == 0)
      continue;
    const TimePoint loss_time = previous_times.try_emplace(interface.index, now).first->second;
    if (now >= loss_time + kCarrierTimeout) continue;
    interface.is_up = true;
    carrier_loss_times_[interface.index] = loss_time;
    timeout = std::min(timeout, loss_time + kCarrierTimeout);
  }
  return timeout;
}

bool LinkDiscovery::select_addresses(SelectedLink& link) {
  AddressState& state = address_states_[link.interface_index];
  if (state.selector.set_link(link)) start_probe(link.interface_index, state);
  AddressSelector::Selection selection =
      state.selector.select_addresses(listener_.has_call_traffic());
  link.config.addresses = std::move(selection.addresses);
  return selection.has_deferred_change;
}

void LinkDiscovery::set_probe_targets(std::vector<ProbeTarget> targets) {
  if (targets == probe_targets_) return;
  probe_targets_ = std::move(targets);
  for (auto& [index, state] : address_states_) start_probe(index, state);
}

void LinkDiscovery::probe_addresses() {
  for (auto& [index, state] : address_states_) {
    if (!state.prober && read_clock() - state.failure_time > kFailedProbeInterval)
      start_probe(index, state);
  }
}

void LinkDiscovery::start_probe(int interface_index, AddressState& state) try {
  state.prober.reset();
  const std::vector<SocketAddress> sources = state.selector.list_addresses_to_probe();
  if (sources.empty()) return;
  state.prober = std::make_unique<AddressProber>(
      loop_, interface_index, sources, probe_targets_, [this, &state](ReachabilityMap results) {
        if (results.empty()) state.failure_time = read_clock();
        state.selector.set_probe_results(std::move(results));
        state.prober.reset();
        update_links_or_log();
      });
} catch (const std::system_error& error) {
  log_(LogLevel::kWarning,
       fmt::format("cannot test the addresses of interface {}: {}", interface_index, error.what()));
}

Result<OpenLink> LinkDiscovery::open_link(SelectedLink selected) {
  OpenLink link{.config = std::move(selected.config),
                .interface_index = selected.interface_index,
                .gateways = std::move(selected.gateways),
                .has_carrier = !carrier_loss_times_.contains(selected.interface_index)};
  for (SocketAddress& address : link.config.addresses) {
    const SocketKey key(link.interface_index, address.get_family());
    if (!sockets_.contains(key)) {
      const auto unicast = open_interface_socket(key.first, key.second, options_.port);
      if (!unicast) {
        return make_error(
            unicast.error().code,
            fmt::format("cannot use link {:?}: {}", link.config.name, unicast.error().message));
      }
      sockets_[key] = {*unicast, open_beacon_socket(link, address, **unicast, log_)};
    }
    link.sockets.push_back(sockets_.at(key));
    address = address.with_port(link.sockets.back().unicast->get_local_address().get_port());
  }
  return link;
}

}  // namespace roamlink
