#include "rtp/rtp_receiver.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

constexpr std::uint8_t kComfortNoisePayloadType = 13;
/// RFC 3551 assigns no higher payload type, and WebRTC uses the unassigned ones as dynamic.
constexpr std::uint8_t kMaxStaticPayloadType = 34;
/// A packet up to this size has no audio: it marks discontinuous transmission (RFC 6716, 3.2.1).
constexpr std::size_t kMaxDtxPacketSize = 2;
/// Telephone events (RFC 4733) and comfort noise (RFC 3389) with a dynamic payload type.
constexpr std::size_t kMaxSignalPacketSize = 13;
/// A change of the source may cost a few packets.
constexpr std::size_t kMaxUnreportedPacketCount = 8;
constexpr std::size_t kMaxSourceCount = 16;
/// A source that has sent beside the current one waits for as long a pause of that, up to this. It
/// exceeds the interval of discontinuous transmission.
constexpr Duration kMaxTakeoverDelay = std::chrono::milliseconds(500);

constexpr std::string_view kNotOpusCause =
    "it is not part of a stream of Opus with a clock rate of 48000";
constexpr std::string_view kOtherSsrcCause =
    "another SSRC is playing; send one stream to each port";
constexpr std::string_view kFullQueueCause =
    "3 s of audio are already queued; send in real time, as with ffmpeg's -re";

}  // namespace

std::optional<std::string_view> RtpReceiver::add_datagram(ByteView datagram,
                                                          TimePoint arrival_time) {
  if (datagram.empty() || is_rtcp_packet(datagram) || is_stun_message(datagram)) {
    return std::nullopt;
  }
  const std::optional<RtpPacket> packet = parse_rtp_packet(datagram);
  if (!packet) {
    return "it is not an RTP packet";
  }
  const RtpHeader& header = packet->header;
  const ByteView payload = packet->payload;
  if (payload.empty() || header.payload_type == kComfortNoisePayloadType) {
    return std::nullopt;
  }
  if (header.payload_type <= kMaxStaticPayloadType) {
    return "its payload type is that of another codec, such as G.711; send Opus";
  }
  const SourceId id{header.ssrc, header.payload_type};
  const bool may_be_signal = id != current_id_ && payload.size() <= kMaxSignalPacketSize;
  const std::optional<Duration> duration = parse_opus_duration(payload);
  if (!ensure_source(id).check_packet(duration.has_value(), arrival_time) || !duration) {
    return explain_drop(may_be_signal ? 0 : 1, kNotOpusCause);
  }
  const RtpPacketHistory::Match match = history_.add_packet(*packet, arrival_time);
  if (match == RtpPacketHistory::Match::kCopy) {
    return std::nullopt;
  }
  if (id == current_id_ &&
      (match == RtpPacketHistory::Match::kRestart ||
       (buffer_.is_idle() &&
        arrival_time - current_packet_time_ >= RtpPacketHistory::kMinRestartInterval &&
        buffer_.is_behind(header.sequence)))) {
    current_id_.reset();
  }
  const auto sample_count = std::chrono::round<SampleCount>(*duration).count();
  const auto cause =
      add_packet(id, {header.sequence, header.timestamp, static_cast<std::uint32_t>(sample_count),
                      Bytes(payload.begin(), payload.end()), arrival_time});
  return may_be_signal ? std::nullopt : cause;
}

RtpSource& RtpReceiver::ensure_source(SourceId id) {
  if (sources_.size() == kMaxSourceCount && !sources_.contains(id)) {
    sources_.erase(std::ranges::min_element(
        sources_, {}, [](const auto& entry) { return entry.second.get_packet_time(); }));
  }
  return sources_[id];
}

std::optional<std::string_view> RtpReceiver::add_packet(SourceId id, OpusRtpPacket packet) {
  const TimePoint now = packet.arrival_time;
  const bool is_current = id == current_id_ && buffer_.is_in_sequence(packet.sequence);
  if (packet.payload.size() <= kMaxDtxPacketSize && buffer_.is_idle()) {
    current_packet_time_ = is_current ? now : current_packet_time_;
    return std::nullopt;
  }
  if (!is_current) {
    RtpSource& source = sources_.at(id);
    const std::size_t dropped_count = source.hold_packet(std::move(packet));
    if (id.payload_type == payload_type_ && buffer_.is_idle() && !source.has_malformed_packet() &&
        may_take_over(source, now)) {
      change_source(id, now);
    }
    return explain_drop(dropped_count, !source.is_proven()                 ? kNotOpusCause
                                       : source.get_overlap() > Duration{} ? kOtherSsrcCause
                                                                           : kFullQueueCause);
  }
  current_packet_time_ = now;
  std::optional<std::string_view> cause;
  for (auto& [other_id, source] : sources_) {
    const std::size_t dropped_count = source.yield_to_other_source();
    if (other_id.ssrc != id.ssrc && dropped_count > 0) {
      cause = explain_drop(dropped_count, kOtherSsrcCause);
    }
  }
  return buffer_.add_packet(std::move(packet)) ? cause : kFullQueueCause;
}

bool RtpReceiver::may_take_over(const RtpSource& source, TimePoint now) const {
  if (source.get_overlap() == Duration{}) {
    return buffer_.is_exhausted(now);
  }
  return buffer_.is_idle() && source.get_packet_time() - current_packet_time_ >=
                                  std::min(source.get_overlap(), kMaxTakeoverDelay);
}

void RtpReceiver::change_source(SourceId id, TimePoint now) {
  RtpSource& source = sources_.at(id);
  current_id_ = id;
  current_packet_time_ = source.get_packet_time();
  dropped_count_ = 0;
  const bool is_idle = buffer_.is_idle();
  buffer_.change_source();
  for (OpusRtpPacket& packet : source.take_packets()) {
    // The wait for the proof must not make the first frame of a talkspurt late.
    packet.arrival_time = is_idle ? now : packet.arrival_time;
    buffer_.add_packet(std::move(packet));
  }
}

std::optional<RtpJitterBuffer::FrameInfo> RtpReceiver::take_frame(std::span<float> samples,
                                                                  TimePoint now) {
  const auto get_rank = [&](const auto& entry) {
    const RtpSource& source = entry.second;
    return source.is_proven() && may_take_over(source, now) ? source.get_hold_time() : kNever;
  };
  if (const auto next = std::ranges::min_element(sources_, {}, get_rank);
      next != sources_.end() && get_rank(*next) != kNever) {
    change_source(next->first, now);
  }
  return buffer_.take_frame(samples, now);
}

std::optional<std::string_view> RtpReceiver::explain_drop(std::size_t packet_count,
                                                          std::string_view cause) {
  dropped_count_ += packet_count;
  return packet_count > 0 && dropped_count_ > kMaxUnreportedPacketCount ? std::optional(cause)
                                                                        : std::nullopt;
}

}  // namespace roamlink
