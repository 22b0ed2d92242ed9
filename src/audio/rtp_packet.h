#pragma once

#include <cstdint>
#include <optional>

#include "roamlink/types.h"

namespace roamlink {

/// The fields of the fixed header (RFC 3550, section 5.1) that do not describe the layout.
struct RtpHeader {
  bool has_marker = false;
  std::uint8_t payload_type = 0;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;

  bool operator==(const RtpHeader& other) const = default;
};

struct RtpPacket {
  RtpHeader header;
  ByteView payload;  ///< Without contributing sources, header extension and padding.
  std::optional<std::uint16_t> extension_profile;
};

/// MAX_MISORDER of RFC 3550, appendix A.1. Covers 2 s of frames.
inline constexpr int kMaxRtpMisorder = 100;

/// Checks only the version and the size of the fixed header.
[[nodiscard]] std::optional<RtpHeader> parse_rtp_header(ByteView datagram);
[[nodiscard]] std::optional<RtpPacket> parse_rtp_packet(ByteView datagram);
/// Tells RTCP from RTP on a shared port (RFC 5761, section 4).
[[nodiscard]] bool is_rtcp_packet(ByteView datagram);
/// Recognizes STUN by its first bits and its magic cookie (RFC 8489, section 5).
[[nodiscard]] bool is_stun_message(ByteView datagram);
/// Precondition: the payload type is below 128.
[[nodiscard]] Bytes encode_rtp_packet(const RtpPacket& packet);

}  // namespace roamlink
