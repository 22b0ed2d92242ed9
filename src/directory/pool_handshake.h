#pragma once

#include <map>
#include <optional>

#include "crypto/noise.h"
#include "directory/registry_channel.h"

namespace roamlink {

/// Returns the keys that `store_pool_keys` saved for this certificate, if they are intact.
[[nodiscard]] std::optional<PoolKeys> load_pool_keys(StateCache& cache,
                                                     const Certificate& certificate);
void store_pool_keys(StateCache& cache, const Certificate& certificate, const PoolKeys& keys);

/// Obtains the pool keys from any server with a Noise IK handshake.
class PoolHandshake {
 public:
  struct Completion {
    const ServerInfo* server = nullptr;
    PoolKeyResponse response;
  };

  PoolHandshake(RegistryChannel& channel, RandomSource& random)
      : channel_(channel), random_(random) {}

  [[nodiscard]] RetryState& get_retry_state() { return retry_; }
  void advance(TimePoint now);
  /// Sends the request again with the cookie. Returns false if the datagram matches no attempt.
  bool handle_cookie(const UnsealedRegistryDatagram& datagram);
  /// Returns nothing if the reply is not authentic.
  [[nodiscard]] std::optional<Completion> handle_reply(const UnsealedRegistryDatagram& datagram,
                                                       TimePoint now);

 private:
  struct ServerHandshake {
    std::optional<NoiseInitiator> initiator;
    std::uint64_t cookie = 0;
  };

  void send_request(const RequestAttempt& attempt);

  RegistryChannel& channel_;
  RandomSource& random_;
  RetryState retry_;
  std::map<ServerId, ServerHandshake> handshakes_;
};

}  // namespace roamlink
