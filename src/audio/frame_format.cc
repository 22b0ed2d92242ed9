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
  if (foreign_format_ || payload.empty()) {
    return !foreign_format_;  // The decoder conceals an empty frame.
  }
  const std::optional<Duration> duration = parse_opus_duration(payload);
  const bool has_usual_duration = duration == kFrameDuration;
  // No RTP packet with fewer than 8 contributing sources is also an Opus packet of 20 ms.
  const std::optional<RtpHeader> header =
      has_usual_duration ? std::nullopt : parse_rtp_header(payload);
  const bool has_equal_duration = std::exchange(last_duration_, duration) == duration;
  equal_duration_count_ = has_equal_duration ? equal_duration_count_ + 1 : 0;
  malformed_frames_ <<= 1;
  malformed_frames_[0] = !duration;
  if (header && continues_rtp_stream(*header)) {
    foreign_format_ = ForeignFormat::kRtp;
  } else if (malformed_frames_.count() > kMaxMalformedCount) {
    foreign_format_ = ForeignFormat::kUnknown;
  }
  if (foreign_format_ || !duration) {
    return false;
  }
  return (has_usual_duration && malformed_frames_.none()) ||
         equal_duration_count_ >= (header ? kWindowSize : 1);
}

}  // namespace roamlink
