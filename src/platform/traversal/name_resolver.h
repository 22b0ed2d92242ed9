#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/time_util.h"
#include "platform/io/background_runner.h"
#include "platform/traversal/nat64_discovery.h"
#include "platform/traversal/server_authentication.h"
#include "platform/traversal/server_index.h"
#include "roamlink/environment.h"

namespace roamlink {

/// Uses DNS, in the background, to follow servers that have a host name and to find the NAT64
/// prefix. Nothing waits for it: the signed and the cached addresses are used meanwhile.
/// Used only on its loop's thread.
///
/// DNS is not trusted. An address is used only if the server authenticates there, and only while it
/// does not at its signed address on any link.
class NameResolver {
 public:
  using Listener = std::function<void(AddressTranslator translator)>;
  /// The current address of a server by its signed address, both with the base port.
  using MovedAddresses = std::map<SocketAddress, SocketAddress>;

  /// References must outlive this object.
  NameResolver(EventLoop& loop, StateCache& cache, const DeviceIdentity& identity,
               Listener listener);

  /// Calls the listener at once, and resolves the names.
  void set_servers(std::shared_ptr<const ServerIndex> servers);
  /// Resolves the names if `links` differ, since another network may give other answers.
  void set_links(std::vector<OpenLink> links);
  /// Resolves the names unless that happened recently.
  void handle_unanswered_link(const OpenLink& link);

 private:
  /// Checks the signed addresses of moved servers, which must not wait for DNS, and then resolves.
  void start_resolution();
  void start_lookups();
  void set_moved_addresses(const MovedAddresses& moved);
  void publish_translator();

  StateCache& cache_;
  Listener listener_;
  std::shared_ptr<const ServerIndex> servers_;
  MovedAddresses moved_addresses_;
  NetworkSnapshot network_;
  Nat64Discovery nat64_discovery_;
  bool is_running_ = false;
  bool is_outdated_ = false;
  TimePoint start_time_ = kDistantPast;
  /// From this time on, a resolution also selects among each server's signed addresses.
  TimePoint address_check_time_ = kDistantPast;
  TimePoint last_address_check_time_ = kDistantPast;
  BackgroundRunner runner_;
  Timer timer_;
};

}  // namespace roamlink
