#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "registry/device_reply_sender.h"
#include "registry/replica_context.h"

namespace roamlink {

/// Gives the pool keys to devices that hold a valid certificate. Needs no quorum.
/// Handshakes have their own budget, so that they cannot starve updates.
class PoolHandshakeResponder {
 public:
  PoolHandshakeResponder(ReplicaContext& context, DeviceReplySender& replies);

  /// Returns false if the budget is exhausted. A request without a valid cookie gets one instead
  /// once such requests have used their share, so forged source addresses cannot take the rest.
  /// An IP address that keeps sending invalid requests is limited to that share too.
  [[nodiscard]] bool handle_request_within_budget(const Route& route,
                                                  const UnsealedRegistryDatagram& request,
                                                  TimePoint now);
  /// Returns whether the request was authentic.
  bool handle_request(const Route& route, const UnsealedRegistryDatagram& request);

 private:
  [[nodiscard]] std::uint64_t compute_cookie(const SocketAddress& address, TimePoint time) const;
  [[nodiscard]] TokenBucket& get_failure_budget(const SocketAddress& address);

  ReplicaContext& context_;
  DeviceReplySender& replies_;
  SymmetricKey cookie_key_;
  TokenBucket total_budget_;
  TokenBucket cookieless_budget_;
  std::vector<TokenBucket> failure_budgets_;  ///< By a keyed hash of the proven IP address.
};

}  // namespace roamlink
