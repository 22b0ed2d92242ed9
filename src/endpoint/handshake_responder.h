#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/token_bucket.h"
#include "call_core/home_order.h"
#include "call_core/local_links.h"
#include "directory/replay_memory.h"
#include "endpoint/handshake_keys.h"

namespace roamlink {

/// Answers initiations. An initiation may be a replay, so its handshake stays *half-open*, with no
/// effect on any connection, until a packet under its keys arrives.
class HandshakeResponder {
 public:
  struct Services {
    absl::FunctionRef<ConnectionId()> allocate_connection_id;
    /// Returns whether an existing handshake or connection with the peer takes precedence.
    absl::FunctionRef<bool(DeviceId, const HandshakePayload&)> has_precedence;
  };

  HandshakeResponder(const CoreContext& context, const HandshakeKeys& keys, DropCounters& drops,
                     std::string& version_error, StateCache& cache);

  void handle_initiation(const Route& route, const HandshakeInitiation& initiation,
                         const Services& services, TimePoint now);
  /// Returns the half-open handshake whose local connection id is `id`, or null.
  [[nodiscard]] CompletedHandshake* find_handshake(ConnectionId id) const;
  /// Removes and returns the handshake that `find_handshake(id)` returned, and discards the other
  /// half-open handshakes of the same peer. The caller takes over its route.
  [[nodiscard]] CompletedHandshake confirm_handshake(ConnectionId id);
  void discard_handshakes(DeviceId peer);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  static constexpr std::size_t kMaxConfirmedKeyCount = 4096;

  struct Entry {
    PublicKey ephemeral_key{};
    DeviceId peer{};
    HomeOrder home_order{};
    TimePoint expiry_time;
    /// Null unless half-open. The entry still suppresses copies of its initiation.
    std::unique_ptr<CompletedHandshake> handshake;
    Bytes response;  ///< Empty once confirmed or discarded.
    std::size_t response_count = 0;
    std::array<TimePoint, kMaxLinkCount> response_times;  ///< By link.
  };

  [[nodiscard]] Entry* accept_initiation(ByteView noise_message, const Services& services,
                                         TimePoint now);
  void send_response(Entry& entry, const Route& route, TimePoint now);
  void remove_oldest_entry();

  const CoreContext& context_;
  const HandshakeKeys& keys_;
  DropCounters& drops_;
  std::string& version_error_;
  /// A handshake takes about 0.3 ms, so this keeps most of the thread free for media.
  TokenBucket budget_{1000, 200};
  std::deque<std::unique_ptr<Entry>> entries_;  ///< Oldest first.
  absl::flat_hash_map<PublicKey, Entry*> entries_by_key_;
  absl::flat_hash_map<ConnectionId, Entry*> half_open_entries_;
  /// The first bytes of the ephemeral keys of confirmed handshakes, which no initiator repeats.
  ReplayMemory confirmed_keys_;
};

}  // namespace roamlink
