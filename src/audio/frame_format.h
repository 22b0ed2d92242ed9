#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "audio/rtp_packet.h"
#include "roamlink/types.h"

namespace roamlink {

/// A format of frames that the built-in audio cannot decode.
enum class ForeignFormat : std::uint8_t { kRtp, kUnknown };

/// Returns a noun phrase, such as "RTP packets".
[[nodiscard]] std::string_view describe_format(ForeignFormat format);

/// Tells whether the frames of one speaker are Opus packets. A call's label cannot: a bridge does
/// not know the format of its datagrams, and an application need set no label. Most byte strings
/// decode as Opus, to noise, so a frame that is not of the documented 20 ms is playable only if its
/// predecessors agree with it.
class FrameFormatChecker {
 public:
  /// Returns whether `payload` may be decoded. A foreign format lasts until 16 consecutive frames
  /// are Opus packets of one duration.
  [[nodiscard]] bool check_frame(ByteView payload);
  [[nodiscard]] std::optional<ForeignFormat> get_foreign_format() const { return foreign_format_; }

 private:
  /// Holds two packets of each stream that a bridge interleaves, and their RTCP.
  static constexpr std::size_t kWindowSize = 16;

  /// Records `header`, and returns whether it follows an earlier one (RFC 3550, appendix A.1).
  bool continues_rtp_stream(const RtpHeader& header);

  std::optional<ForeignFormat> foreign_format_;
  std::deque<RtpHeader> rtp_headers_;
  std::bitset<kWindowSize> malformed_frames_;  ///< Bit 0 is the newest frame.
  std::optional<Duration> last_duration_;
  std::size_t equal_duration_count_ = 0;  ///< Of the frames before the newest, unless it is RTP.
};

}  // namespace roamlink
