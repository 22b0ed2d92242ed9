#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "crypto/identity.h"
#include "relay/relay_types.h"

namespace roamlink {

/// Keeps devices' bindings and forwards ciphertext to them. Performs no I/O and reads no clock.
/// Not thread-safe.
///
/// The driver passes every datagram of the relay port to `handle_datagram`, and then drains
/// `poll_datagram` as fast as it can send. Output that it does not take expires. It also calls
/// `advance` at `get_next_timeout()`, which need not be punctual and may produce output.
class RelayServer {
 public:
  /// Is called for each new binding, and at least once per minute while the binding is renewed.
  using AddressObserver = std::function<void(const BoundAddress&)>;

  RelayServer(const ServerIdentity& identity, RandomSource& random,
              AddressObserver observe_address = nullptr);
  ~RelayServer();

  /// Applies the revocations of `pool_map`. If its servers differ, every bound device is asked for
  /// a proof, whose answer tells it the new epoch.
  void set_pool_map(std::shared_ptr<const PoolMap> pool_map, TimePoint now);
  /// Asks the devices at `addresses`, which were bound before a restart, to bind again.
  void request_proofs(const std::vector<BoundAddress>& addresses, TimePoint now);

  /// `queue_delay` is an upper bound of the time since `datagram` reached this machine. A proof
  /// counts from then, since its address may have changed owner while the relay was paused.
  void handle_datagram(const RelayRoute& route, ByteView datagram, TimePoint now,
                       Duration queue_delay = {});
  /// Returns the next datagram to send. Its payload is valid until the next call of any method.
  [[nodiscard]] std::optional<RelayOutput> poll_datagram(TimePoint now);
  [[nodiscard]] bool has_output() const;

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] RelayStats get_stats() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
