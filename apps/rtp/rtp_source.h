#pragma once

#include <bitset>
#include <cstdint>
#include <deque>

#include "rtp/rtp_jitter_buffer.h"

namespace roamlink {

/// One SSRC with one payload type: the evidence that it carries Opus (RFC 7587), and the packets
/// that wait for that or for the end of another source. Reads no clock.
///
/// No session description tells the payload type, and most bytes decode as Opus. The proof is a run
/// of consecutive packets with one Opus configuration, whose timestamps and arrival fit their
/// duration, while no recent packet was malformed. A telephone event (RFC 4733) ends a run.
class RtpSource {
 public:
  /// Records whether a packet is valid Opus. Returns false if it must not be played.
  [[nodiscard]] bool check_packet(bool is_opus, TimePoint now);
  /// Queues a packet while the source does not play. Returns the count of packets that it drops.
  std::size_t hold_packet(OpusRtpPacket packet);
  /// Drops the queued packets, because another source has sent one. Returns their count.
  std::size_t yield_to_other_source();
  /// Returns the queued packets, and requires a new proof for further ones.
  [[nodiscard]] std::deque<OpusRtpPacket> take_packets();

  [[nodiscard]] bool has_malformed_packet() const { return malformed_packets_.any(); }
  [[nodiscard]] bool is_proven() const { return is_proven_; }
  /// Returns when the oldest queued packet arrived, or `kNever`.
  [[nodiscard]] TimePoint get_hold_time() const;
  [[nodiscard]] TimePoint get_packet_time() const { return packet_time_; }
  /// Returns the duration of the audio that it has lately lost to another source.
  [[nodiscard]] Duration get_overlap() const { return overlap_; }

 private:
  /// Returns whether the source only waits for the end of the one that plays.
  [[nodiscard]] bool is_successor() const;
  [[nodiscard]] bool ends_with_opus_run() const;

  std::bitset<16> malformed_packets_;  ///< Bit 0 is the newest packet.
  TimePoint packet_time_;
  std::deque<OpusRtpPacket> packets_;
  std::int64_t queued_count_ = 0;  ///< Their samples.
  bool is_proven_ = false;
  bool is_foreign_ = false;
  Duration overlap_{};
};

}  // namespace roamlink
