#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/time_util.h"
#include "platform/io/background_runner.h"
#include "platform/network/address_translator.h"
#include "platform/traversal/server_index.h"
#include "roamlink/environment.h"

namespace roamlink {

/// Uses DNS, in the background, to follow servers that have a host name and to find the NAT64
/// prefix. Nothing waits for it: the signed and the cached addresses are used meanwhile.
/// Used only on its loop's thread.
///
/// A captive portal resolves every name to itself. So a new address is adopted only after the
/// server's TCP port there has identified that server.
class NameResolver {
 public:
  using Listener = std::function<void(AddressTranslator translator)>;
  /// The current address of a server by its signed address, both with the base port.
  using MovedAddresses = std::map<SocketAddress, SocketAddress>;

  /// References must outlive this object.
  NameResolver(EventLoop& loop, StateCache& cache, Listener listener);

  /// Calls the listener at once, and resolves the names.
  void set_servers(std::shared_ptr<const ServerIndex> servers);
  /// Resolves the names, since another network may give other answers.
  void handle_link_change(bool needs_nat64_prefix);
  /// Resolves the names unless that happened recently.
  void handle_unanswered_link();

 private:
  void start_resolution();
  void publish_translator();

  StateCache& cache_;
  Listener listener_;
  std::shared_ptr<const ServerIndex> servers_;
  MovedAddresses moved_addresses_;
  Nat64Prefix nat64_prefix_;
  bool needs_nat64_prefix_ = false;
  bool is_running_ = false;
  bool is_outdated_ = false;
  TimePoint start_time_ = kDistantPast;
  BackgroundRunner runner_;
  Timer timer_;
};

}  // namespace roamlink
