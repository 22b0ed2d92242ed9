#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "audio/rtp_packet.h"
#include "rtp/rtp_jitter_buffer.h"

namespace roamlink {

/// The dynamic payload types (RFC 3551, section 6).
inline constexpr int kMinDynamicPayloadType = 96;
inline constexpr int kMaxDynamicPayloadType = 127;

/// Selects one stream of Opus (RFC 7587) among the datagrams of a port. Reads no clock.
///
/// No session description tells the payload type, and most bytes decode as Opus. A source therefore
/// proves its format with two consecutive packets whose timestamps differ by the first one's
/// duration. It replaces the current source if that has nothing queued and sent nothing in between.
class RtpReceiver {
 public:
  /// A source with `payload_type` needs no proof while no other one plays.
  explicit RtpReceiver(std::uint8_t payload_type) : payload_type_(payload_type) {}

  /// Returns the reason if it drops `datagram` and the user should know. RTCP, keepalives, comfort
  /// noise and the telephone events of the current source are expected.
  std::optional<std::string_view> add_datagram(ByteView datagram);
  [[nodiscard]] RtpJitterBuffer& get_buffer() { return buffer_; }

 private:
  struct SourceId {
    std::uint32_t ssrc = 0;
    std::uint8_t payload_type = 0;

    bool operator==(const SourceId& other) const = default;
  };

  struct Candidate {
    SourceId source;
    OpusRtpPacket packet;
  };

  std::optional<std::string_view> add_packet(SourceId source, OpusRtpPacket packet);
  [[nodiscard]] std::optional<std::string_view> explain_foreign_packet(SourceId source);

  std::uint8_t payload_type_;
  std::optional<SourceId> source_;
  std::optional<Candidate> candidate_;
  int foreign_count_ = 0;  ///< Packets that were not played, since the source has changed.
  RtpJitterBuffer buffer_;
};

}  // namespace roamlink
