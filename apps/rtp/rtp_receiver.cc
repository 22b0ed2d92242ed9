#include "rtp/rtp_receiver.h"

#include <utility>

namespace roamlink {
namespace {

constexpr std::uint8_t kComfortNoisePayloadType = 13;
/// RFC 3551 assigns no higher payload type, and WebRTC uses the unassigned ones as dynamic.
constexpr std::uint8_t kMaxStaticPayloadType = 34;
/// A packet up to this size has no audio: it marks discontinuous transmission (RFC 6716, 3.2.1).
constexpr std::size_t kMaxDtxPacketSize = 2;
/// A new source needs a few packets for its proof.
constexpr int kMaxUnreportedPacketCount = 8;

}  // namespace

std::optional<std::string_view> RtpReceiver::add_datagram(ByteView datagram) {
  if (datagram.empty() || is_rtcp_packet(datagram)) {
    return std::nullopt;
  }
  const std::optional<RtpPacket> packet = parse_rtp_packet(datagram);
  if (!packet) {
    return "it is not an RTP packet";
  }
  const auto& [header, payload] = *packet;
  if (payload.empty() || header.payload_type == kComfortNoisePayloadType) {
    return std::nullopt;
  }
  if (header.payload_type <= kMaxStaticPayloadType) {
    return "its payload type is that of another codec, such as G.711; send Opus";
  }
  const SourceId source{header.ssrc, header.payload_type};
  const std::optional<Duration> duration = parse_opus_duration(payload);
  if (!duration) {
    return explain_foreign_packet(source);
  }
  if (payload.size() <= kMaxDtxPacketSize && buffer_.is_idle()) {
    return std::nullopt;
  }
  const auto sample_count = std::chrono::round<SampleCount>(*duration).count();
  return add_packet(source,
                    {header.sequence, header.timestamp, static_cast<std::uint32_t>(sample_count),
                     Bytes(payload.begin(), payload.end())});
}

std::optional<std::string_view> RtpReceiver::add_packet(SourceId source, OpusRtpPacket packet) {
  const std::optional<Candidate> candidate = std::exchange(candidate_, std::nullopt);
  if (source != source_ || !buffer_.is_in_sequence(packet.sequence)) {
    const bool is_proven =
        candidate && candidate->source == source && !buffer_.has_packets() &&
        packet.sequence == static_cast<std::uint16_t>(candidate->packet.sequence + 1) &&
        packet.timestamp == candidate->packet.timestamp + candidate->packet.sample_count;
    if (!is_proven && (source.payload_type != payload_type_ || !buffer_.is_idle())) {
      candidate_ = {source, std::move(packet)};
      return explain_foreign_packet(source);
    }
    source_ = source;
    foreign_count_ = 0;
    buffer_.change_source();
    if (is_proven) {
      buffer_.add_packet(candidate->packet);
    }
  }
  if (!buffer_.add_packet(std::move(packet))) {
    return "3 s of audio are already queued; send in real time, as with ffmpeg's -re";
  }
  return std::nullopt;
}

std::optional<std::string_view> RtpReceiver::explain_foreign_packet(SourceId source) {
  const bool is_other_ssrc = source_ && source.ssrc != source_->ssrc;
  if (source_ && !is_other_ssrc && source != source_) {
    return std::nullopt;  // A telephone event.
  }
  if (foreign_count_ < kMaxUnreportedPacketCount) {
    ++foreign_count_;
    return std::nullopt;
  }
  return is_other_ssrc && !buffer_.is_idle()
             ? "another SSRC is playing; send one stream to each port"
             : "it is not part of a stream of Opus with a clock rate of 48000";
}

}  // namespace roamlink
