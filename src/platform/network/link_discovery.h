#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/time_util.h"
#include "platform/io/event_loop.h"
#include "platform/network/address_selector.h"
#include "platform/network/link_sockets.h"
#include "platform/network/netlink.h"

namespace roamlink {

/// Follows the system's interfaces and keeps sockets open on those that are links. Its loop must
/// not be the media thread's.
class LinkDiscovery {
 public:
  /// An interface stays a link for this long without a carrier. A roam between access points is
  /// much shorter, and keeps its addresses, NAT mappings and TCP connections.
  static constexpr Duration kCarrierTimeout = 1s;

  struct Listener {
    /// Receives the complete set of links.
    std::function<void(std::vector<OpenLink> links)> on_links;
    /// Returns whether a change of address would interrupt audio.
    std::function<bool()> has_call_traffic = [] { return false; };
  };

  LinkDiscovery(EventLoop& loop, NetworkChangeSubscription subscription, NetworkOptions options,
                std::vector<SocketAddress> server_addresses, Listener listener, LogFunction log);

  /// Reads the interfaces and calls the listener if the links changed. Runs by itself after each
  /// notification. After an error, reports the links that could be opened and retries later.
  Result<void> update_links();
  /// Sets the servers that show which of an interface's addresses work.
  void set_probe_targets(std::vector<ProbeTarget> targets);
  /// Tests the addresses of each link that has a choice, unless that is in progress or just failed.
  void probe_addresses();

 private:
  using SocketKey = std::pair<int, AddressFamily>;

  struct AddressState {
    AddressSelector selector;
    std::unique_ptr<AddressProber> prober;
    TimePoint failure_time = kDistantPast;  ///< When a probe last ended with no answer.
  };

  void update_links_or_log();
  /// Sets `is_up` of the links that lost their carrier recently. Returns when the first expires.
  TimePoint keep_links_without_carrier(std::span<NetworkInterface> interfaces, TimePoint now);
  /// Replaces the addresses in the configuration of `link`. Returns whether a change is deferred.
  bool select_addresses(SelectedLink& link);
  void start_probe(int interface_index, AddressState& state);
  Result<OpenLink> open_link(SelectedLink selected);

  EventLoop& loop_;
  NetworkChangeSubscription subscription_;
  NetworkOptions options_;
  std::vector<SocketAddress> server_addresses_;
  Listener listener_;
  LogFunction log_;
  /// Kept while the interface exists, so that a link that returns has its port and NAT mappings.
  std::map<SocketKey, LinkSockets> sockets_;
  std::vector<ProbeTarget> probe_targets_;
  std::map<int, AddressState> address_states_;   // By interface index.
  std::map<int, TimePoint> carrier_loss_times_;  // Likewise.
  std::vector<OpenLink> links_;
  std::string logged_error_;
  Timer retry_timer_;
  DescriptorWatcher watcher_;
};

}  // namespace roamlink
