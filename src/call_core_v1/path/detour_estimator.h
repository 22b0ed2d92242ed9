#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time_util.h"
#include "roamlink/link.h"

namespace roamlink {

/// A relay path, apart from the relay that copies a shared packet to it.
struct RelayRoute {
  LinkId link{};
  LinkId remote_link{};
  ServerId server{};

  friend bool operator==(const RelayRoute&, const RelayRoute&) = default;
};

enum class HopState : std::uint8_t {
  kWorking,
  kSuspect,  ///< A packet was lost on it, and none has been answered since.
  kFailed,   ///< Packets are lost on it although the listener's own relay works.
};

/// The delay and the state of the hop that a shared packet takes from the relay that copies it to
/// the relay of one listener. No check of a path crosses that hop.
class DetourEstimator {
 public:
  /// A packet that `relay` passes on to the relay of `route`.
  struct Packet {
    ServerId relay{};
    RelayRoute route;
    TimePoint send_time;
    Duration uplink_queue_delay{};  ///< The queue that all listeners share.
  };

  /// Returns how much longer than on their path's own route the last shared packets on a hop took.
  [[nodiscard]] std::optional<Duration> get_excess_delay(ServerId relay, ServerId server) const;
  /// Returns the hop's delay from `relay` to `server`, or else that of the last probed hop, if any.
  [[nodiscard]] std::optional<Duration> get_delay(ServerId relay, ServerId server) const;
  [[nodiscard]] HopState get_state(ServerId relay, const RelayRoute& route) const;
  /// Returns when the hop last seemed too slow for a packet.
  [[nodiscard]] TimePoint get_slow_hop_time() const { return slow_hop_time_; }

  void record_packet(const Packet& packet);
  /// Records a packet that crosses no hop. Answers name only a path and a time, so they cannot tell
  /// it from a shared packet of the same moment.
  void record_unshared_packet(const RelayRoute& route, TimePoint now) { unshared_ = {route, now}; }
  void record_slow_hop(TimePoint now) { slow_hop_time_ = now; }

  void record_probed_delay(Duration delay);
  void record_answer(const Packet& packet);
  void record_loss(const Packet& packet);
  /// The same for whichever packet was sent on `route` at `send_time`.
  void record_answer(const RelayRoute& route, TimePoint send_time);
  void record_loss(const RelayRoute& route, TimePoint send_time);
  /// `excess_delay` is how much longer that packet took than the path's own route.
  void add_sample(const RelayRoute& route, TimePoint send_time, Duration excess_delay);

 private:
  struct Sample {
    ServerId relay{};
    ServerId server{};
    Duration delay{};
  };
  struct Failure {
    Packet packet;  ///< The first that was lost.
    /// Of the first later packet that was answered without crossing a hop.
    TimePoint answered_send_time = kNever;
    bool is_confirmed = false;
    std::optional<ServerId> working_relay;  ///< The last whose hop has been answered since.
  };

  [[nodiscard]] const Packet* find_packet(const RelayRoute& route, TimePoint send_time) const;

  std::vector<Packet> packets_;
  std::vector<Sample> samples_;
  std::pair<RelayRoute, TimePoint> unshared_;
  std::optional<Duration> probed_delay_;
  std::optional<Failure> failure_;
  TimePoint answered_send_time_ = kDistantPast;  ///< Of the packets that crossed a hop.
  TimePoint slow_hop_time_ = kDistantPast;
};

}  // namespace roamlink
