#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "audio/rtp_packet.h"
#include "base/time_util.h"
#include "rtp/rtp_jitter_buffer.h"
#include "rtp/rtp_packet_history.h"
#include "rtp/rtp_source.h"

namespace roamlink {

/// The dynamic payload types (RFC 3551, section 6).
inline constexpr int kMinDynamicPayloadType = 96;
inline constexpr int kMaxDynamicPayloadType = 127;

/// Selects one stream of Opus (RFC 7587) among the datagrams of a port. Reads no clock.
///
/// A source plays once it has proven its format. It replaces the current source when the audio of
/// that one has run out, and only with packets that have arrived after that one's last.
class RtpReceiver {
 public:
  /// A source with `payload_type` needs no proof while no other one plays.
  explicit RtpReceiver(std::uint8_t payload_type) : payload_type_(payload_type) {}

  /// Returns the reason if it drops packets and the user should know. RTCP, copies, keepalives,
  /// comfort noise and telephone events are expected. Precondition: `arrival_time` does not exceed
  /// the `now` of later calls.
  std::optional<std::string_view> add_datagram(ByteView datagram, TimePoint arrival_time);
  /// See RtpJitterBuffer.
  [[nodiscard]] std::optional<RtpJitterBuffer::FrameInfo> take_frame(std::span<float> samples,
                                                                     TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout(TimePoint now) const {
    return buffer_.get_next_timeout(now);
  }

 private:
  struct SourceId {
    std::uint32_t ssrc = 0;
    std::uint8_t payload_type = 0;

    auto operator<=>(const SourceId& other) const = default;
  };

  RtpSource& ensure_source(SourceId id);
  std::optional<std::string_view> add_packet(SourceId id, OpusRtpPacket packet);
  /// Returns whether `source` may replace the current one at `now`.
  [[nodiscard]] bool may_take_over(const RtpSource& source, TimePoint now) const;
  void change_source(SourceId id, TimePoint now);
  /// Returns `cause` unless only a few packets were dropped since the source has changed.
  [[nodiscard]] std::optional<std::string_view> explain_drop(std::size_t packet_count,
                                                             std::string_view cause);

  std::uint8_t payload_type_;
  RtpPacketHistory history_;
  std::map<SourceId, RtpSource> sources_;
  std::optional<SourceId> current_id_;  ///< Empty from its restart until its new proof.
  TimePoint current_packet_time_ = kDistantPast;
  std::size_t dropped_count_ = 0;  ///< Since the source has changed.
  RtpJitterBuffer buffer_;
};

}  // namespace roamlink
