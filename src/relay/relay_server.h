#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "crypto/identity.h"
#include "relay/relay_types.h"

namespace roamlink {

/// Keeps devices' bindings and forwards ciphertext to them. Performs no I/O and reads no clock.
/// Not thread-safe.
///
/// The driver passes every datagram of the relay port to `handle_datagram`, and then drains
/// `poll_datagram` as fast as it can send. Output that it does not take expires. It also calls
/// `advance` at `get_next_timeout()`, which only releases memory and so need not be punctual.
class RelayServer {
 public:
  RelayServer(const ServerIdentity& identity, RandomSource& random);
  ~RelayServer();

  /// Applies the revocations of `pool_map`.
  void set_pool_map(std::shared_ptr<const PoolMap> pool_map);

  void handle_datagram(const RelayRoute& route, ByteView datagram, TimePoint now);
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
