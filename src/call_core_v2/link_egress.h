#pragma once

#include "call_core_v2/link_monitor.h"
#include "crypto/relay_authentication.h"

namespace roamlink::v2 {

/// In descending order.
enum class Priority : std::uint8_t {
  kProof,        ///< Proofs and link reports.
  kEmergency,    ///< Frames of emergency calls.
  kVoice,        ///< Frames and their feedback.
  kRecovery,     ///< Probes, handshakes, call lists, responses, checks of a talking connection.
  kCopy,         ///< Copies of frames on a standby.
  kFile,         ///< Limited by the file allowance, at their source.
  kUpkeep,       ///< Keepalives, announcements to silent peers, the search in a hold.
  kExploration,  ///< Other checks, and lookups of held peers.
};

struct Transmit {
  Route route;
  TrafficClass traffic_class{};
  ByteView datagram;
};

class PacketSource {
 public:
  /// Builds one due packet. It is polled again, after the other sources, until it returns nothing.
  /// It may call `mark_due` and `send_datagram` of any egress, but not `flush_packets`.
  virtual std::optional<Transmit> poll_transmit(LinkId link, Priority priority,
                                                DatagramBuffer& buffer, TimePoint now) = 0;

 protected:
  ~PacketSource() = default;
};

/// The output of one link.
class LinkEgress {
 public:
  /// Idempotent. Both take constant time.
  void mark_due(PacketSource& source, Priority priority);
  void remove_source(PacketSource& source);
  /// Sends and charges a datagram that was built elsewhere, whatever the budget.
  void send_datagram(const Transmit& transmit, Priority priority, TimePoint now);
  /// Charges `size` bytes if the budget of `priority` allows a packet now.
  [[nodiscard]] bool try_consume(Priority priority, std::size_t size, TimePoint now);
};

}  // namespace roamlink::v2
