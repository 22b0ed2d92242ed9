#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/network/datagram.h"

namespace roamlink::sim {

/// Carries the origins of packets through one relay, which may send a packet at once, later,
/// several times or never. A packet is identified by `get_packet_key`.
class RelayTracker {
 public:
  /// The requests of one input that had no output.
  struct Remainder {
    std::vector<RelayedPacket> dropped;  ///< Or held.
    bool is_duplicate = false;           ///< The relay had sent a packet before, with a trailer.
  };

  /// Takes the datagram that the relay handles next. Returns how many packets it asks to forward.
  std::size_t begin_input(const Datagram& datagram, RunTime now);
  /// Returns the origin of the packet in the relay's output `payload`, or nothing if the relay
  /// wrote it. Throws `std::logic_error` for media of unknown origin, which no checker would see.
  [[nodiscard]] std::optional<DatagramOrigin> match_output(ByteView payload, RunTime send_time,
                                                           RunTime now);
  /// Call it after the last output for the input.
  [[nodiscard]] Remainder end_input(RunTime now);

 private:
  struct StoredOrigin {
    DatagramOrigin origin;
    RunTime store_time{};
    bool was_sent = false;
  };

  void store_origin(const RelayedPacket& packet, RunTime now);

  std::vector<RelayedPacket> requests_;  ///< Those of the current input without an output so far.
  absl::flat_hash_map<std::uint64_t, StoredOrigin> origins_;
  RunTime sweep_time_{};
};

}  // namespace roamlink::sim
