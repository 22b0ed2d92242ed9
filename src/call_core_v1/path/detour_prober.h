#pragma once

#include <cstdint>
#include <optional>

#include "path/packet_sender.h"
#include "path/path_selector.h"

namespace roamlink {

/// Tests the hop between two relays that the shared packets for one listener would take, so that no
/// frame is lost to find out. A probe is two challenges that grant no lease: one across the hop,
/// and a reference on the path itself. Both meet the same queues, so their arrivals differ by the
/// hop.
class DetourProber {
 public:
  explicit DetourProber(PacketSender& sender) : sender_(sender) {}

  /// Precondition: the selection is current.
  void advance(const PathSelector& selector, const PathDemand& demand, TimePoint now);
  /// `send_time` is the timestamp of the packet with `response`.
  void handle_response(const ChallengeResponse& response, PeerTime send_time);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  struct Probe {
    ChallengeToken token{};
    ChallengeToken reference_token{};
    DetourEstimator::Packet packet;
    TimePoint timeout;  ///< `kNever` once it counts as lost.
    std::optional<PeerTime> arrival_time;
    std::optional<PeerTime> reference_arrival_time;
  };

  /// Returns when the hop from `relay` to `path` is probed next.
  [[nodiscard]] TimePoint plan_probe(ServerId relay, const Path& path, const PathDemand& demand,
                                     TimePoint now) const;

  PacketSender& sender_;
  std::optional<Probe> probe_;  ///< The last one, unless it was answered.
  TimePoint probe_time_ = kDistantPast;
  TimePoint timeout_ = kNever;
  std::uint8_t unanswered_count_ = 0;
};

}  // namespace roamlink
