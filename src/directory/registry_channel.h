#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "crypto/sealed_datagram.h"
#include "directory/registry_client.h"
#include "directory/registry_retry.h"
#include "wire/registry_messages.h"

namespace roamlink {

/// The state that the parts of one RegistryClient share, and their means to send requests.
struct RegistryChannel {
  using Servers = absl::InlinedVector<const ServerInfo*, kHomeServerCount>;

  const DeviceIdentity& identity;
  DatagramSink& sink;
  std::shared_ptr<const PoolMap> pool_map;
  RetryScheduler scheduler;
  NonceSequence nonces;
  std::optional<PoolKeys> keys;
  std::vector<RegistryEvent> events;
  /// Set by a server with no common wire version, and cleared by any successful request.
  std::string version_mismatch;

  /// Returns the home servers of `device` that are not lost.
  [[nodiscard]] Servers get_home_servers(DeviceId device) const;
  /// Returns this device's home servers, followed by all others that are not lost. The pending
  /// ones are last: they may not run yet, or may have replaced all others since this map.
  [[nodiscard]] Servers get_all_servers() const;
  /// Sends the attempts of `request` that are due. Precondition: `keys` has a value.
  void send_request(RetryState& state, const Servers& servers, const RegistryRequest& request,
                    bool is_urgent, TimePoint now);
};

}  // namespace roamlink
