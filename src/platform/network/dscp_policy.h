#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "roamlink/address.h"
#include "wire/stun.h"

namespace roamlink {

/// Decides to which addresses one link marks voice with DSCP EF (RFC 3246), which selects a
/// priority queue of a Wi-Fi driver but is dropped by some networks. Performs no I/O and reads no
/// clock. See journal/voice-marking.md.
///
/// Voice to an address is marked only while that address answers marked STUN requests.
class DscpPolicy {
 public:
  static constexpr Duration kProbeInterval = 2s;
  static constexpr Duration kProbeTimeout = 300ms;
  static constexpr int kAttemptCount = 2;
  /// An address without call traffic for this long is forgotten, with its failures.
  static constexpr Duration kIdleTimeout = 60s;

  struct Decision {
    bool is_marked = false;
    /// The STUN request to send, marked, after the voice datagram.
    std::optional<StunTransactionId> probe;
  };

  /// Records a voice datagram to `remote`.
  [[nodiscard]] Decision record_voice(const SocketAddress& remote, TimePoint now);
  /// Records other call traffic to `remote`.
  void record_feedback(const SocketAddress& remote, TimePoint now) { touch_remote(remote, now); }
  /// Returns false if `id` is not that of the last probe to `remote`.
  bool handle_response(const SocketAddress& remote, const StunTransactionId& id, TimePoint now);
  /// Returns whether to answer a request: only from an address that gets call traffic, and at a
  /// limited rate.
  [[nodiscard]] bool admit_request(const SocketAddress& remote, TimePoint now);

 private:
  struct Remote {
    TimePoint use_time;
    TimePoint response_time = kDistantPast;  ///< When this device last answered it.
    TimePoint probe_time = kDistantPast;
    TimePoint marking_end_time = kDistantPast;
    /// Never shrinks, because a policer passes probes again as soon as voice is unmarked.
    Duration backoff = kProbeInterval;
    int unanswered_count = 0;
    StunTransactionId probe_id{};
  };

  Remote& touch_remote(const SocketAddress& address, TimePoint now);

  absl::flat_hash_map<SocketAddress, Remote> remotes_;
  SystemRandom random_;
  TimePoint sweep_time_ = kDistantPast;
};

}  // namespace roamlink
