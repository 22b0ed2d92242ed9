#include "audio/frame_format.h"

#include <algorithm>
#include <utility>

#include "audio/opus_codec.h"
#include "audio/sample_format.h"

namespace roamlink {
namespace {

/// Frames are authenticated, so none is damaged on its way. An application may still send a rare
/// frame of its own beside Opus.
constexpr std::size_t kMaxMalformedCount = 3;

/// Returns the header if `payload` may be an RTP packet.
std::optional<RtpHeader> find_rtp_header(ByteView payload, bool has_usual_duration) {
  // In RTP, a first byte with these bits announces a header extension and at least 8 contributing
  // sources. In Opus, it announces CELT frames of 20 ms, whose silence can resemble RTP's counters.
  constexpr unsigned kLongFrameBits = 0x18;
  if (!has_usual_duration || (payload.front() & kLongFrameBits) != kLongFrameBits) {
    return parse_rtp_header(payload);
  }
  // The profiles of RFC 8285.
  constexpr unsigned kOneByteProfile = 0xbede;
  constexpr unsigned kTwoByteProfilePrefix = 0x100;
  const std::optional<RtpPacket> packet = parse_rtp_packet(payload);
  const unsigned profile = packet ? packet->extension_profile.value_or(0) : 0;
  return packet && (profile == kOneByteProfile || profile >> 4U == kTwoByteProfilePrefix)
             ? std::optional(packet->header)
             : std::nullopt;
}

}  // namespace

std::string_view describe_format(ForeignFormat format) {
  return format == ForeignFormat::kRtp ? "RTP packets" : "frames that are not Opus packets";
}

bool FrameFormatChecker::continues_rtp_stream(const RtpHeader& header) {
  const bool has_predecessor = std::ranges::any_of(rtp_headers_, [&](const RtpHeader& earlier) {
    const auto step = static_cast<std::uint16_t>(header.sequence - earlier.sequence);
    return header.ssrc == earlier.ssrc && header.timestamp != earlier.timestamp && step > 0 &&
           step <= kMaxRtpMisorder;
  });
  if (rtp_headers_.size() == kWindowSize) {
    rtp_headers_.pop_front();
  }
  rtp_headers_.push_back(header);
  return has_predecessor;
}

bool FrameFormatChecker::check_frame(ByteView payload) {
  if (payload.empty()) {
    return !foreign_format_;  // The decoder conceals an empty frame.
  }
  const std::optional<Duration> duration = parse_opus_duration(payload);
  const bool has_usual_duration = duration == kFrameDuration;
  const std::optional<RtpHeader> header = find_rtp_header(payload, has_usual_duration);
  const bool is_rtp = header && continues_rtp_stream(*header);
  const bool has_equal_duration = std::exchange(last_duration_, duration) == duration;
  equal_duration_count_ = duration && has_equal_duration && !is_rtp ? equal_duration_count_ + 1 : 0;
  malformed_frames_ <<= 1;
  malformed_frames_[0] = !duration;
  if (foreign_format_) {
    if (equal_duration_count_ + 1 >= kWindowSize) {
      foreign_format_.reset();
    }
  } else if (is_rtp) {
    foreign_format_ = ForeignFormat::kRtp;
  } else if (malformed_frames_.count() > kMaxMalformedCount) {
    foreign_format_ = ForeignFormat::kUnknown;
  }
  if (foreign_format_ || !duration) {
    return false;
  }
  return (has_usual_duration && !header && malformed_frames_.none()) ||
         equal_duration_count_ >= (header ? kWindowSize : 1);
}

}  // namespace roamlink
