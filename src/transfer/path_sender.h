#pragma once

#include <deque>
#include <vector>

#include "link/delay_estimator.h"
#include "link/file_congestion_controller.h"
#include "link/rate_ceiling.h"
#include "transfer/mtu_search.h"
#include "transfer/peer_channel.h"
#include "transfer/transit_meter.h"
#include "wire/transfer_messages.h"

namespace roamlink {

struct LostSegment {
  TransferHandle handle{};
  IntegerRange range;
};

/// Pacing, loss detection and packet sizing for the file packets of one path, which has a packet
/// space of its own. Lost bytes are appended to `lost_segments` and may be resent on any path.
class PathSender {
 public:
  /// The references must outlive this object. For `extra_queue_delay`, see
  /// FileCongestionController.
  PathSender(const FilePath& path, PacketSpace space, Duration extra_queue_delay,
             PeerChannel& channel, RateCeiling& ceiling, std::vector<LostSegment>& lost_segments,
             TimePoint now);

  [[nodiscard]] const FilePath& get_path() const { return path_; }
  [[nodiscard]] Duration get_rtt() const { return estimate_.get_rtt(); }
  [[nodiscard]] TimePoint get_data_time() const { return data_time_; }
  [[nodiscard]] bool has_packets_in_flight() const { return !packets_.empty(); }
  /// Returns false from a timeout until the next acknowledgement.
  [[nodiscard]] bool is_responsive() const { return timeout_count_ == 0; }
  /// Returns whether the path is responsive and no `verify_path` is pending.
  [[nodiscard]] bool is_usable() const { return is_responsive() && !is_verifying_; }
  /// Returns when the last acknowledgement arrived.
  [[nodiscard]] TimePoint get_answer_time() const { return answer_time_; }
  /// Applies the current state of the same `path`.
  void update_path(const FilePath& path, TimePoint now);
  /// See FileCongestionController::handle_move.
  void handle_move(TimePoint move_time);
  /// Takes over the rate of `predecessor`, whose path has the same links, unless this path has sent
  /// lately.
  void inherit_rate(const PathSender& predecessor, TimePoint now);
  /// Returns until when no path on the local link may send, because this one sends only a trickle
  /// beside voice.
  [[nodiscard]] TimePoint get_trickle_time() const { return trickle_time_; }
  /// Sends no file bytes before `time`.
  void defer_segments(TimePoint time) { deferral_time_ = std::max(deferral_time_, time); }
  /// Sends a probe, and no file bytes until the next acknowledgement.
  void verify_path(TimePoint now);

  /// Returns how many file bytes the next packet may carry, or 0 if none may be sent now.
  [[nodiscard]] std::size_t get_segment_size(TimePoint now);
  /// Returns false, and reports the bytes as lost, if the path has lost its lease.
  /// Precondition: `data` is not empty and fits `get_segment_size`.
  bool send_segment(TransferHandle handle, std::uint64_t offset, ByteView data, TimePoint now);
  /// Records that the path could have sent, but no transfer had bytes for it.
  void mark_application_limited(TimePoint now) { application_limited_time_ = now; }

  void handle_acknowledgement(const PacketAcknowledgement& message, TimePoint now);
  /// Detects losses and, if `is_selected`, probes an unresponsive path.
  void handle_timeout(TimePoint now, bool is_selected);
  /// Lets other paths send the bytes in flight, but still awaits their acknowledgements.
  void release_segments();
  /// Reports all bytes in flight as lost, because the path is no longer used.
  void abandon_packets(TimePoint now);

  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns when the pacer allows the next packet, or `kNever` if something else prevents it.
  [[nodiscard]] TimePoint get_send_time() const;

 private:
  struct SentPacket {
    std::uint64_t number = 0;
    TimePoint send_time;
    LostSegment segment;
    std::size_t size = 0;           ///< Of the IP packet.
    bool has_regular_size = false;  ///< Only such a packet gives a delay sample.
    bool is_mtu_probe = false;
    bool is_resolved = false;  ///< Acknowledged or lost.
    bool is_lost = false;
    bool is_released = false;  ///< Its segment has been reported as lost.
    double send_rate = 0;
    double target_rate = 0;
    /// The delivery state when the packet was sent.
    std::uint64_t delivered_size = 0;
    TimePoint delivered_time;
  };

  [[nodiscard]] static Duration get_packet_interval(const SentPacket& packet);
  [[nodiscard]] double get_pacing_rate(TimePoint now) const;
  [[nodiscard]] std::size_t choose_packet_size(TimePoint now);
  bool send_packet(const FileSegment& segment, SentPacket packet, TimePoint now);
  void resolve_packet(SentPacket& packet, bool is_lost, TimePoint now);
  void sample_packet(const SentPacket& packet, const PacketAcknowledgement& message, TimePoint now);
  void detect_losses(TimePoint now);
  void handle_silence(TimePoint now, bool is_selected);
  void record_large_packet(const SentPacket& packet, bool is_lost);
  void detect_black_hole();
  void drop_resolved_packets(TimePoint now);
  /// Returns whether the path has sent no file bytes for so long that its rate is outdated.
  [[nodiscard]] bool is_idle(TimePoint now) const;
  [[nodiscard]] TimePoint get_loss_time() const;
  [[nodiscard]] TimePoint get_silence_time() const;
  /// Returns whether something other than the pacer prevents sending.
  [[nodiscard]] bool is_blocked() const;

  FilePath path_;
  PacketSpace space_;
  PeerChannel& channel_;
  RateCeiling& ceiling_;
  std::vector<LostSegment>& lost_segments_;
  FileCongestionController controller_;
  DelayEstimator estimate_;
  TransitMeter transit_meter_;
  MtuSearch mtu_;

  std::deque<SentPacket> packets_;  ///< Ascending; the first one is unresolved.
  std::size_t size_in_flight_ = 0;
  std::optional<std::uint64_t> largest_acknowledged_;
  std::uint64_t delivered_size_ = 0;
  TimePoint delivered_time_;

  bool sends_small_packets_ = true;
  std::size_t next_packet_size_ = kSmallPacketSize;
  TimePoint pacing_time_;
  TimePoint inheritance_time_ = kDistantPast;
  TimePoint trickle_time_ = kDistantPast;
  TimePoint deferral_time_ = kDistantPast;
  TimePoint send_time_ = kDistantPast;
  TimePoint data_time_ = kDistantPast;
  TimePoint application_limited_time_ = kDistantPast;
  TimePoint answer_time_ = kDistantPast;
  TimePoint probe_send_time_ = kDistantPast;  ///< Of the last answered probe.
  Duration probe_rtt_{};
  bool is_verifying_ = false;
  unsigned timeout_count_ = 0;
  /// Consecutive lost packets above MtuSearch::kBaseSize, not counting probes.
  unsigned large_loss_count_ = 0;
  TimePoint first_large_loss_time_;  ///< When the first of these was sent.
};

}  // namespace roamlink
