#pragma once

#include <cstdint>
#include <vector>

#include "path/path_manager.h"

namespace roamlink {

/// The voice packets that the peer has not acknowledged. Turns feedback, and its absence, into the
/// delay, loss and health of their paths.
class SentPacketLog {
 public:
  struct SentPacket {
    std::uint64_t number = 0;
    PathId path{};
    bool requests_feedback = false;
    bool is_lost = false;
    TimePoint send_time;
    TimePoint feedback_timeout = kNever;  ///< `kNever` if no feedback is awaited.
  };

  explicit SentPacketLog(PathManager& paths) : paths_(paths) {}

  /// Precondition: `packet.number` is higher than any recorded before.
  void record_packet(const SentPacket& packet);
  /// Returns null if the packet was acknowledged, or is so old that its fate no longer matters.
  [[nodiscard]] const SentPacket* find_packet(std::uint64_t number) const;

  /// Processes feedback that the peer sent at `report_time`. `reports_overdue_frame` says that the
  /// peer has already allowed for jitter. Returns whether a packet was found to be lost.
  bool handle_feedback(const Feedback& feedback, bool reports_overdue_frame, PeerTime report_time,
                       TimePoint now);
  void handle_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  /// Returns whether `feedback` acknowledges `packet`, and records that on its path. Adds
  /// the path to `sampled_paths` if `feedback` has the packet's arrival time.
  bool apply_acknowledgement(const SentPacket& packet, const Feedback& feedback,
                             std::int64_t offset, PeerTime report_time,
                             PathSelector::Paths& sampled_paths, TimePoint now);
  void update_timeout();

  PathManager& paths_;
  std::vector<SentPacket> packets_;  ///< In ascending order of number.
  TimePoint timeout_ = kNever;
};

}  // namespace roamlink
