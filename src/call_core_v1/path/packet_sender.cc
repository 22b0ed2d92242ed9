#include "path/packet_sender.h"

#include <algorithm>
#include <utility>

#include "clock/peer_clock.h"
#include "wire/peer_datagram.h"

namespace roamlink {
namespace {

// In an overload, a connection sends about one control packet per round trip while it has voice,
// and otherwise one per renewal interval.
constexpr Duration kVoiceControlSpacing = 500ms;
constexpr Duration kSilentControlSpacing = 4s;

TrafficClass classify_payload(const RealtimePayload& payload) {
  if (!payload.frames.empty()) return TrafficClass::kVoice;
  const bool is_check = payload.challenge || !payload.responses.empty() ||
                        payload.requests_challenge || !payload.candidate_set.empty() ||
                        payload.acknowledgement;
  return is_check && !payload.feedback ? TrafficClass::kCheck : TrafficClass::kFeedback;
}

}  // namespace

std::size_t get_packet_overhead(const Path& path, PacketSpace space) {
  const std::size_t protection_size = get_packet_header_size(space) + kAeadTagSize;
  // Either end may reach the relay over IPv6.
  if (path.is_relayed()) return protection_size + kRelayHeaderSize + kIpv6UdpHeaderSize;
  const bool is_ipv4 = path.remote->address.get_family() == AddressFamily::kIpv4;
  return protection_size + (is_ipv4 ? kIpv4UdpHeaderSize : kIpv6UdpHeaderSize);
}

/// A plaintext in a buffer that has room for its header and tag.
class PacketSender::Packet {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only written bytes are read.
  Packet(PacketSpace space, TrafficClass traffic_class)
      : space_(space),
        traffic_class_(traffic_class),
        writer_(MutableByteView(buffer_)
                    .first(buffer_.size() - kAeadTagSize)
                    .subspan(get_packet_header_size(space))) {}

  explicit Packet(const RealtimePayload& payload)
      : Packet(PacketSpace::kRealtime, classify_payload(payload)) {
    encode_realtime_payload(payload, writer_);
  }

  [[nodiscard]] PacketSpace get_space() const { return space_; }
  [[nodiscard]] TrafficClass get_traffic_class() const { return traffic_class_; }
  [[nodiscard]] ByteWriter& get_writer() { return writer_; }
  [[nodiscard]] bool has_media() const {
    return traffic_class_ == TrafficClass::kVoice || space_ >= PacketSpace::kFirstFile;
  }

  ByteView seal(PacketProtector& protector, TimePoint now) {
    return protector.seal_packet(space_, has_media(), buffer_, writer_.get_size(), now);
  }

 private:
  std::array<std::uint8_t, kMaxDatagramSize> buffer_;
  PacketSpace space_;
  TrafficClass traffic_class_;
  ByteWriter writer_;
};

void PacketSender::announce_clock_epoch(TimePoint now) {
  clock_epoch_ = get_next_realtime_number() + 1;
  clock_epoch_time_ = now;
}

void PacketSender::record_answer(TimePoint send_time) {
  if (send_time >= clock_epoch_time_) clock_epoch_ = 0;
}

void PacketSender::stamp_payload(const SupervisedLink& link, RealtimePayload& payload,
                                 TimePoint now) const {
  payload.sender_link = link.get_id();
  payload.timestamp = PeerClock::make_timestamp(now);
  payload.clock_epoch = clock_epoch_;
  payload.clock_report.clear();
  payload.link_asymmetry = payload.responses.empty()
                               ? LinkAsymmetry{}
                               : context_.directory.get_reachability(link.get_id()).asymmetry;
}

void PacketSender::attach_clock_report(RealtimePayload& payload, TimePoint now) {
  const DeviceClock& clock = context_.directory.get_clock();
  if (std::exchange(clock_revision_, clock.get_revision()) != clock.get_revision())
    clock_report_count_ = kClockReportCopyCount;
  if (clock_report_count_ == 0 && !payload.requests_clock_report) return;
  ClockReport report = clock.make_report(peer_servers_, now);
  if (report.empty()) {
    // This device knows no clock that the peer could.
    payload.requests_clock_report = false;
    clock_report_count_ = 0;
  } else if (clock_report_count_ > 0 &&
             estimate_encoded_size(payload) + estimate_clock_report_size(report.size()) <=
                 kMinMtuPayloadSize) {
    payload.clock_report = std::move(report);
    --clock_report_count_;
  }
}

void PacketSender::record_round_trip(const Path& path, Duration rtt, TimePoint now) {
  if (path.estimate.is_local()) return;
  const Duration excess = rtt - path.estimate.get_route_rtt();
  const Duration outbound_excess = path.estimate.get_latest_delay() - path.get_route_delay();
  overload_.record_round_trip(peer_, excess, now, outbound_excess);
  if (path.local->budget.is_slow_peer(peer_, now)) return;
  path.local->overload.record_round_trip(peer_, excess, now, outbound_excess);
  if (path.local->overload.is_overloaded(now) &&
      path.local->budget.record_queue(peer_, now - rtt, now))
    path.local->budget.decrease(kMinimumBitrateShare, now - rtt, now);
}

void PacketSender::record_late_frame(SupervisedLink& link, TimePoint now) {
  overload_.record_late_packet(peer_, now);
  if (!link.budget.is_slow_peer(peer_, now)) link.overload.record_late_packet(peer_, now);
}

TimePoint PacketSender::reserve_control(SupervisedLink& link, ControlClass control_class,
                                        TimePoint now, Retry retry) {
  // The limit would leave a connection only two attempts before its hold expires.
  const bool is_limited = control_class != ControlClass::kOverdue && is_overloaded(link, now);
  const TimePoint limit_time =
      control_time_ + (has_voice_ ? kVoiceControlSpacing : kSilentControlSpacing);
  if (is_limited && now < limit_time) return std::min(limit_time, now + kVoiceControlSpacing);
  const TimePoint time = link.control.reserve_packet(control_class, link.budget, now);
  if (is_limited && time <= now) control_time_ = now;
  return time > now && retry == Retry::kQueued
             ? link.control.add_waiter(peer_, control_class, time, now)
             : time;
}

std::optional<std::uint64_t> PacketSender::send_realtime(Path& path, RealtimePayload& payload,
                                                         TimePoint now) {
  // An urgent challenge is answered several times.
  if (payload.challenge && is_overloaded(*path.local, now)) payload.is_urgent = false;
  stamp_payload(*path.local, payload, now);
  attach_clock_report(payload, now);
  Packet packet(payload);
  return send_on_path(path, packet, now);
}

std::optional<std::uint64_t> PacketSender::send_shared(Path& path, RealtimePayload& payload,
                                                       const Listener& listener, TimePoint now) {
  const LinkId link = path.local->get_id();
  stamp_payload(*path.local, payload, now);
  // A shared packet has no room for a clock report.
  const bool has_new_clock = clock_revision_ != context_.directory.get_clock().get_revision();
  if (!path.is_relayed() || is_virtual_link(link) || has_new_clock ||
      !FanOutSender::can_share(payload)) {
    return send_realtime(path, payload, now);
  }
  if (!admit_media(path, TrafficClass::kVoice, now)) return std::nullopt;
  if (payload.challenge && is_overloaded(*path.local, now)) payload.is_urgent = false;
  const Duration age = std::ranges::max(payload.frames, {}, &VoiceFrame::age).age;
  return context_.fan_out.add_packet(listener, make_destination(path, age, now), payload,
                                     protector_);
}

void PacketSender::send_probe(Path& path, ServerId relay, ChallengeToken token, TimePoint now) {
  RealtimePayload payload{.challenge = token};
  stamp_payload(*path.local, payload, now);
  Packet packet(payload);
  context_.fan_out.send_probe(make_destination(path, {}, now), relay, packet.seal(protector_, now));
}

DetourEstimator& PacketSender::get_detour() {
  if (!detour_) detour_ = std::make_shared<DetourEstimator>();
  return *detour_;
}

FanOutSender::Destination PacketSender::make_destination(Path& path, Duration age, TimePoint now) {
  std::ignore = get_detour();
  path.detour = detour_;
  const DelayEstimator& estimate = path.estimate;
  return {.route = path.get_relay_route(),
          .binding = make_binding_id(peer_, path.remote->link),
          .needs_recent_proof = path.needs_recent_proof(now),
          .detour = detour_,
          .slack = delay_limit_ - age - path.get_route_delay(),
          .queue_delay = estimate.is_stale(now) ? Duration{} : estimate.get_queue_delay(),
          .is_congested = path.is_congested(now),
          .limits_voice = path.limits_voice(now),
          .answers = {path.answered_send_time,
                      path.is_overdue() ? path.overdue_send_time : kDistantPast}};
}

std::optional<std::uint64_t> PacketSender::send_transfer(Path& path, PacketSpace space,
                                                         ByteView header, ByteView data,
                                                         TimePoint now) {
  Packet packet(space, TrafficClass::kFile);
  packet.get_writer().write_bytes(header);
  packet.get_writer().write_bytes(data);
  return send_on_path(path, packet, now);
}

void PacketSender::restart_home_rotation(const CandidateSet& candidates) {
  peer_servers_ = context_.directory.get_pool_map().get_home_servers(peer_);
  home_order_ = rank_home_servers(peer_servers_, candidates);
  addressed_count_ = 0;
}

void PacketSender::send_addressed_realtime(const SupervisedLink& link, RealtimePayload& payload,
                                           TimePoint now) {
  stamp_payload(link, payload, now);
  Packet packet(payload);
  send_addressed(link, packet, now);
}

void PacketSender::send_addressed_transfer_control(const SupervisedLink& link, ByteView payload,
                                                   TimePoint now) {
  Packet packet(PacketSpace::kTransferControl, TrafficClass::kFile);
  packet.get_writer().write_bytes(payload);
  send_addressed(link, packet, now);
}

bool PacketSender::admit_media(Path& path, TrafficClass traffic_class, TimePoint now) const {
  if (!path.has_lease(now)) return false;
  const MediaKind voice_kind =
      has_long_deadline_ ? MediaKind::kLongDeadlineVoice : MediaKind::kVoice;
  // A relay lease may have been granted over a slower link than this one.
  const MediaKind file_kind =
      path.estimate.get_base_rtt() > kMaxVoiceRtt ? MediaKind::kFile : MediaKind::kVoice;
  path.record_media(now, traffic_class == TrafficClass::kVoice ? voice_kind : file_kind);
  if (traffic_class == TrafficClass::kVoice) path.local->voice_time = now;
  return true;
}

std::optional<std::uint64_t> PacketSender::send_on_path(Path& path, Packet& packet, TimePoint now) {
  if (!packet.get_writer().is_valid()) return std::nullopt;
  if (packet.has_media() && !admit_media(path, packet.get_traffic_class(), now))
    return std::nullopt;
  const std::uint64_t number = protector_.get_next_packet_number(packet.get_space());
  const ByteView sealed = packet.seal(protector_, now);
  if (path.is_relayed()) {
    if (detour_) detour_->record_unshared_packet(path.get_relay_route(), now);
    context_.directory.forward_packet(
        path.local->get_id(), path.remote->binding.server,
        {.traffic_class = packet.get_traffic_class(),
         .destination = make_binding_id(peer_, path.remote->link),
         .packet = sealed,
         .needs_recent_proof = packet.has_media() ? path.needs_recent_proof(now)
                                                  : std::exchange(path.requests_proof, false)});
  } else {
    context_.sink.send_datagram({path.local->get_id(), path.remote->address},
                                packet.get_traffic_class(), sealed);
  }
  return number;
}

void PacketSender::send_addressed(const SupervisedLink& link, Packet& packet, TimePoint now) {
  if (packet.has_media() || packet.get_writer().get_size() > kMaxRealtimePayloadSize) return;
  const Bytes datagram =
      encode_peer_datagram(AddressedPacket{context_.own_id, packet.seal(protector_, now)});
  context_.directory.send_to_device(link.get_id(), peer_,
                                    home_order_.at(addressed_count_++ % kHomeServerCount),
                                    packet.get_traffic_class(), datagram, now);
}

}  // namespace roamlink
