#include "platform/network/link_discovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/time_util.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 1s;

}  // namespace

LinkDiscovery::LinkDiscovery(EventLoop& loop, NetworkChangeSubscription subscription,
                             NetworkOptions options, std::vector<SocketAddress> server_addresses,
                             Listener listener, LogFunction log)
    : subscription_(std::move(subscription)),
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
  const Result<std::vector<NetworkInterface>> interfaces = read_network_interfaces();
  if (!interfaces) return tl::unexpected(interfaces.error());

  Result<void> result;
  std::vector<OpenLink> links;
  for (SelectedLink& selected : select_links(*interfaces, options_, server_addresses_)) {
    if (Result<OpenLink> link = open_link(std::move(selected))) {
      links.push_back(std::move(*link));
    } else {
      result = tl::unexpected(link.error());
    }
  }
  if (std::exchange(links_, links) != links) listener_(std::move(links));
  std::erase_if(sockets_, [&](const auto& entry) {
    return std::ranges::count(*interfaces, entry.first.first, &NetworkInterface::index) == 0;
  });
  if (result) retry_timer_.set_deadline(kNever);
  return result;
}

Result<OpenLink> LinkDiscovery::open_link(SelectedLink selected) {
  OpenLink link{.config = std::move(selected.config),
                .interface_index = selected.interface_index,
                .gateways = std::move(selected.gateways)};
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
