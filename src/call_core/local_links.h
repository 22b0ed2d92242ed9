#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "call_core/core_context.h"
#include "call_core/local_link.h"
#include "wire/packet_header.h"

namespace roamlink {

/// How soon peers need a new version of the candidate set, in ascending order of urgency.
enum class CandidateChange : std::uint8_t {
  kNone,
  kRemoval,       ///< Candidates were only removed or marked silent.
  kAddition,      ///< A reflexive address or a relay was added.
  kReturn,        ///< A silent link is heard again.
  kReachability,  ///< A link has a new address, or has reached the pool.
};

/// What the device's own calls have observed on one link. Times are `kDistantPast` if never.
struct LinkFeedback {
  TimePoint decrease_time = kDistantPast;  ///< When a queue or a policer last lowered its budget.
  TimePoint timely_time = kDistantPast;    ///< The send time of the last packet that met no queue.
  bool is_lossy = false;                   ///< See `EndpointCore::is_link_lossy`.
};

/// The device's half of the call core; Channel is the connection's. It owns what belongs to a link
/// and not to a connection: health, delay, budget, the egress and the sender of group packets. It
/// also maintains the candidate set.
///
/// Every datagram of the device passes through this class or a Channel. It is sent at once, or
/// held until `flush_packets`, in which case `get_next_timeout` is due meanwhile.
/// Performs no I/O and reads no clock. Not thread-safe.
class LocalLinks {
 public:
  class Implementation;

  struct Sinks {
    /// Accepts every link, and wraps the datagrams of a virtual link in its tunnel.
    DatagramSink& routed;
    DatagramSink& physical;  ///< Accepts physical links only.
  };

  /// Only stores `context` and `sinks`; `context.directory` need not be constructed yet.
  LocalLinks(const CoreContext& context, const Sinks& sinks);
  LocalLinks(const LocalLinks&) = delete;
  LocalLinks& operator=(const LocalLinks&) = delete;
  /// Precondition: no Channel exists.
  ~LocalLinks();

  /// For the core's Channel. The type is incomplete outside the core.
  [[nodiscard]] Implementation& get_implementation() { return *implementation_; }

  // Links. A LocalLink keeps its address until `remove_link`.

  /// Adds the link here and to the directory client. If `has_sessions`, their traffic may move to
  /// it at once. Precondition: no link has `id`, which is less than `kMaxLinkCount`.
  void add_link(LinkId id, const LinkConfig& config, bool has_sessions, TimePoint now);
  /// Applies `config`, and verifies the link because the system has reported a change of it.
  /// Precondition: the link exists, and keeps its kind and at least one address.
  void update_link(LinkId id, const LinkConfig& config, TimePoint now);
  /// Precondition: the link exists, and every Channel has handled its removal.
  void remove_link(LinkId id, TimePoint now);
  /// Returns the links, newest first. Valid until a link is added or removed.
  [[nodiscard]] std::span<const LocalLink* const> get_links() const;
  /// Returns null if no link has `id`, which may have any value.
  [[nodiscard]] const LocalLink* find_link(LinkId id) const;
  /// Precondition: the link exists.
  [[nodiscard]] LinkFeedback get_feedback(LinkId id) const;
  /// Returns the longest queue that round trips have recently met on a link that is not silent.
  [[nodiscard]] Duration get_max_backlog() const;

  // Candidates and the pool, as of the last `advance`.

  /// The version rises with every change of the content.
  [[nodiscard]] const CandidateSet& get_candidate_set() const;
  [[nodiscard]] ByteView get_encoded_candidate_set() const;
  /// Returns whether a server has ever answered on a current link.
  [[nodiscard]] bool has_reached_pool() const;
  /// Returns when a relay was last found to have lost a binding, or `kDistantPast`.
  [[nodiscard]] TimePoint get_rebind_time() const;
  /// Returns whether a link that has returned from silence since `time` is overloaded, so that
  /// peers may not have been able to answer yet.
  [[nodiscard]] bool has_overloaded_return(TimePoint time, TimePoint now) const;

  // Input.

  /// Sees each datagram of `relay` first: consumes a flow report, or removes a trailer. Returns the
  /// rest, which is empty if nothing is left to handle. Precondition: `route.link` exists.
  [[nodiscard]] MutableByteView handle_relay_datagram(const Route& route, ServerId relay,
                                                      MutableByteView datagram, TimePoint now);
  /// Applies the trailer of the last such datagram, because its packet is authentic or a duplicate.
  /// Returns whether it had a valid one.
  bool accept_trailer(const PacketHeader& header, TimePoint now);
  /// Records that an authenticated datagram of a peer or a server arrived.
  /// Precondition: the link exists.
  void record_reception(LinkId id, TimePoint now);
  /// Obtains leases at the homes of `peer`, so that media can follow its handshake at once.
  void prepare_relays(DeviceId peer, TimePoint now);
  /// Notes that `DirectoryClient::get_reachability` has changed for some link.
  void handle_reachability_change();
  void set_connection_count(std::size_t connection_count, TimePoint now);

  // Output.

  /// Returns the egress for the datagrams that are built outside the core: those of the directory
  /// client, handshakes and resets. It accepts every link, and lives as long as this object.
  [[nodiscard]] DatagramSink& get_sink();
  /// Sends a datagram of a tunnel, or one that is forwarded for a neighbor, on a physical link.
  void send_gateway_datagram(const Route& route, TrafficClass traffic_class, ByteView datagram);
  /// Transmits what is due and within the budgets. Called after each round of `Channel::advance`,
  /// so the frames of a group call for all listeners can leave in one packet.
  void flush_packets(TimePoint now);

  // Timers.

  /// Applies timeouts and earlier input to the candidate set, and returns how it changed. Called in
  /// every advance of the device, before those of the Channels. `has_calls` is true if any has one.
  [[nodiscard]] CandidateChange advance(bool has_calls, TimePoint now);
  /// Returns when the device must advance again without further input, or `kNever`.
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
