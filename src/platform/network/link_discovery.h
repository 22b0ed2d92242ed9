#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "platform/io/event_loop.h"
#include "platform/network/link_selection.h"
#include "platform/network/link_sockets.h"
#include "platform/network/netlink.h"

namespace roamlink {

/// Follows the system's interfaces and keeps sockets open on those that are links. Its loop must
/// not be the media thread's.
class LinkDiscovery {
 public:
  /// Receives the complete set of links.
  using Listener = std::function<void(std::vector<OpenLink> links)>;

  LinkDiscovery(EventLoop& loop, NetworkChangeSubscription subscription, NetworkOptions options,
                std::vector<SocketAddress> server_addresses, Listener listener, LogFunction log);

  /// Reads the interfaces and calls the listener if the links changed. Runs by itself after each
  /// notification. After an error, reports the links that could be opened and retries later.
  Result<void> update_links();

 private:
  using SocketKey = std::pair<int, AddressFamily>;

  void update_links_or_log();
  Result<OpenLink> open_link(SelectedLink selected);

  NetworkChangeSubscription subscription_;
  NetworkOptions options_;
  std::vector<SocketAddress> server_addresses_;
  Listener listener_;
  LogFunction log_;
  /// Kept while the interface exists, so that a link that returns has its port and NAT mappings.
  std::map<SocketKey, LinkSockets> sockets_;
  std::vector<OpenLink> links_;
  std::string logged_error_;
  Timer retry_timer_;
  DescriptorWatcher watcher_;
};

}  // namespace roamlink
