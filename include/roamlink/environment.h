#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "roamlink/address.h"
#include "roamlink/link.h"
#include "roamlink/types.h"

// The services that protocol code receives from its driver. No method may block or call back into
// protocol code.

namespace roamlink {

/// The largest UDP payload that any Roamlink component sends or accepts.
inline constexpr std::size_t kMaxDatagramSize = 1472;

/// The purpose of a datagram, for queue priority and accounting.
enum class TrafficClass : std::uint8_t {
  kVoice,         ///< Frames.
  kFeedback,      ///< Feedback on frames, and call state.
  kCheck,         ///< Challenges, responses, candidate sets, bindings and beacons.
  kHandshake,     ///< Handshakes between devices.
  kRegistration,  ///< Pool handshakes, updates, lookups and certificate requests.
  kFile,          ///< File bytes, their acknowledgements and transfer control.
};

/// The local link and the remote address of a datagram.
struct Route {
  LinkId link{};
  SocketAddress remote;

  friend bool operator==(const Route&, const Route&) = default;
};

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  /// Queues a copy of `payload`. A datagram that cannot be sent counts as lost.
  virtual void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) = 0;
};

class RandomSource {
 public:
  virtual ~RandomSource() = default;
  /// Fills `output` with cryptographically secure random bytes.
  virtual void fill_bytes(MutableByteView output) = 0;
};

/// The key of the newest pool map. A device that loses this value trusts revoked devices again
/// until it reaches the pool, so store it durably and repeat a failed write.
inline constexpr std::string_view kPoolMapCacheKey = "pool-map";

/// Small values that are worth keeping across restarts: the newest pool map, the group calls that
/// the device has left, and the pool key and peers' certificates, which are safe to lose. Keys
/// consist of lowercase letters, digits and '-'.
class StateCache {
 public:
  virtual ~StateCache() = default;
  [[nodiscard]] virtual std::optional<Bytes> load_value(std::string_view key) = 0;
  virtual void store_value(std::string_view key, ByteView value) = 0;
};

}  // namespace roamlink
