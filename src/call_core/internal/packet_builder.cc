#include "call_core/internal/packet_builder.h"

#include <algorithm>
#include <utility>

#include "call/frame_packet.h"
#include "crypto/hop_authentication.h"
#include "wire/peer_datagram.h"

namespace roamlink::call_core {
namespace {

constexpr std::uint8_t get_bit(DueField field) { return 1U << to_underlying(field); }

TrafficClass classify_control(const RealtimePayload& payload) {
  const bool is_check = payload.challenge || payload.requests_challenge ||
                        !payload.responses.empty() || payload.acknowledgement;
  return is_check && !payload.feedback ? TrafficClass::kCheck : TrafficClass::kFeedback;
}

bool is_empty(const RealtimePayload& payload) {
  return !payload.challenge && !payload.requests_challenge && payload.responses.empty() &&
         !payload.feedback && !payload.acknowledgement && payload.call_list.empty() &&
         payload.candidate_set.empty();
}

/// Returns a writer of the plaintext in `buffer`, which leaves room for the header and the tag.
ByteWriter make_plaintext_writer(PacketSpace space, DatagramBuffer& buffer) {
  const std::size_t header_size = get_packet_header_size(space);
  return ByteWriter(
      MutableByteView(buffer).subspan(header_size, buffer.size() - header_size - kAeadTagSize));
}

ByteView get_payload(const PendingFrame& frame, bool is_repeated) {
  if (is_repeated && !frame.fallback_payload.empty()) return frame.fallback_payload;
  return frame.payload;
}

VoiceFrame make_voice_frame(const PendingFrame& frame, CallNumber call, bool is_repeated,
                            TimePoint now) {
  return {.call = call,
          .sequence = static_cast<std::uint16_t>(frame.sequence),
          .ends_talkspurt = frame.ends_talkspurt,
          .has_no_predecessor = frame.has_no_predecessor,
          .age = now - frame.submit_time,
          .payload = get_payload(frame, is_repeated),
          .is_fallback = is_repeated && !frame.fallback_payload.empty(),
          .sequence_wrap_count = static_cast<std::uint32_t>(frame.sequence >> kFrameSequenceBits)};
}

/// Returns how many of `frames` from `begin` on fit the smallest MTU; at least one.
std::size_t count_fitting_frames(const PacketBuilder::Frames& frames, std::size_t begin) {
  std::size_t size = estimate_encoded_size(RealtimePayload{});
  std::size_t end = begin;
  for (; end < frames.frames.size(); ++end) {
    const bool is_repeated = end < frames.repeated_count;
    size += estimate_frame_size(get_payload(*frames.frames[end], is_repeated).size());
    if (size > kMinMtuPayloadSize) break;
  }
  return std::max<std::size_t>(end - begin, 1);
}

}  // namespace

PacketBuilder::PacketBuilder(const CoreContext& context, const Channel::Sessions& sessions,
                             LinkTable& links, DeviceId peer, PathSet& paths,
                             PacketProtector& protector, FieldProvider& provider)
    : context_(context),
      calls_(sessions.calls),
      frames_(sessions.frames),
      owner_(sessions.owner),
      links_(links),
      paths_(paths),
      protector_(protector),
      provider_(provider),
      peer_(peer) {}

PacketBuilder::~PacketBuilder() { links_.remove_source(*this); }

void PacketBuilder::raise_priority(DuePacket& packet, Priority priority) {
  packet.priority = std::min(packet.priority, priority);
  links_.get_egress(packet.link).mark_due(*this, packet.priority);
}

PacketBuilder::DuePacket* PacketBuilder::mark_packet(PathId path, bool is_probe, Priority priority,
                                                     TimePoint now) {
  auto packet = std::ranges::find_if(due_packets_, [&](const DuePacket& each) {
    return each.path == path && each.is_probe == is_probe;
  });
  if (packet == due_packets_.end()) {
    const std::optional<PathSnapshot> snapshot = paths_.find_snapshot(path, now);
    if (!snapshot) return nullptr;
    packet = due_packets_.insert(packet, {path, snapshot->link, priority, is_probe});
  }
  raise_priority(*packet, priority);
  return &*packet;
}

void PacketBuilder::mark_field(DueField field, PathId path, Priority priority, TimePoint now) {
  if (DuePacket* packet = mark_packet(path, /*is_probe=*/false, priority, now))
    packet->field_mask |= get_bit(field);
}

void PacketBuilder::mark_probe(PathId path, TimePoint now, Priority priority) {
  if (DuePacket* packet = mark_packet(path, /*is_probe=*/true, priority, now))
    packet->field_mask = get_bit(DueField::kChallenge);
}

void PacketBuilder::mark_response(const RealtimePayload& payload, PathId path, Priority priority,
                                  TimePoint now) {
  DuePacket* packet = mark_packet(path, /*is_probe=*/false, priority, now);
  if (packet == nullptr) return;
  if (packet->responses.size() == kMaxResponseCount)
    packet->responses.erase(packet->responses.begin());
  packet->responses.push_back({*payload.challenge, context_.input_clock.get_arrival_time(now)});
  packet->is_addressed |= payload.is_urgent;
  packet->field_mask |= get_bit(DueField::kCallList) | get_bit(DueField::kCandidates);
}

bool PacketBuilder::raise_priority(DueField field, Priority priority) {
  bool is_waiting = false;
  for (DuePacket& packet : due_packets_) {
    if ((packet.field_mask & get_bit(field)) == 0) continue;
    raise_priority(packet, priority);
    is_waiting = true;
  }
  return is_waiting;
}

void PacketBuilder::handle_link_removal(LinkId link) {
  std::erase_if(due_packets_, [link](const DuePacket& packet) { return packet.link == link; });
  links_.get_egress(link).remove_source(*this);
}

std::optional<Transmit> PacketBuilder::poll_transmit(LinkId link, Priority priority,
                                                     DatagramBuffer& buffer, TimePoint now) {
  while (true) {
    const auto next = std::ranges::find_if(due_packets_, [&](const DuePacket& packet) {
      return packet.link == link && packet.priority == priority;
    });
    if (next == due_packets_.end()) return std::nullopt;
    const DuePacket packet = std::move(*next);
    due_packets_.erase(next);
    if (due_packets_.empty()) due_packets_.shrink_to_fit();
    const std::optional<Transmit> transmit = build_packet(packet, buffer, now);
    if (!transmit) continue;
    if (priority == Priority::kSignaling) signaling_packet_ = {link, transmit->datagram.size()};
    return transmit;
  }
}

void PacketBuilder::record_list_acknowledgement(TimePoint now) {
  const auto packet = std::exchange(signaling_packet_, std::nullopt);
  if (packet && links_.find_link(packet->link) != nullptr)
    links_.get_egress(packet->link).record_signaling_answer(packet->size, now);
}

std::optional<Transmit> PacketBuilder::build_packet(const DuePacket& packet, DatagramBuffer& buffer,
                                                    TimePoint now) {
  const std::optional<PathSnapshot> path = paths_.find_snapshot(packet.path, now);
  if (!path) return std::nullopt;
  if (packet.is_probe && path->kind == PathKind::kRelayed) {
    return build_media_packet(*path,
                              {.traffic_class = TrafficClass::kCheck,
                               .options = paths_.get_probe_options(),
                               .fields = {.requests_report = true}},
                              buffer, now);
  }
  RealtimePayload payload;
  for (const auto& [token, arrival_time] : packet.responses) {
    const Duration delay = std::chrono::floor<std::chrono::milliseconds>(now - arrival_time);
    payload.responses.push_back({token, std::min(delay, kMaxReportedAge)});
  }
  for (std::uint8_t index = 0; index <= to_underlying(DueField::kCandidates); ++index) {
    if ((packet.field_mask & get_bit(DueField{index})) != 0)
      provider_.fill_field(DueField{index}, *path, payload, now);
  }
  if (is_empty(payload)) return std::nullopt;
  // A challenge starts a timeout.
  if (payload.challenge) owner_.request_advance();
  const bool is_addressed = packet.is_addressed || (payload.challenge && payload.is_urgent);
  return build_control_packet(payload, *path, is_addressed, buffer, now);
}

void PacketBuilder::send_control_packet(RealtimePayload payload, const PathSnapshot& path,
                                        TimePoint now) {
  DatagramBuffer buffer;
  if (const auto transmit =
          build_control_packet(payload, path, /*is_addressed=*/false, buffer, now))
    links_.get_egress(path.link).send_datagram(*transmit, Priority::kRecovery, now);
}

void PacketBuilder::send_call_list(const PathSnapshot& path, TimePoint now) {
  // A due check would carry the list a second time.
  auto check = std::ranges::find_if(due_packets_, [&](const DuePacket& packet) {
    return packet.path == path.id && (packet.field_mask & get_bit(DueField::kLivenessCheck)) != 0;
  });
  if (check != due_packets_.end()) {
    const DuePacket packet = std::move(*check);
    due_packets_.erase(check);
    DatagramBuffer buffer;
    if (const std::optional<Transmit> transmit = build_packet(packet, buffer, now))
      return links_.get_egress(path.link).send_datagram(*transmit, Priority::kRecovery, now);
  }
  RealtimePayload payload;
  provider_.fill_field(DueField::kCallList, path, payload, now);
  if (!is_empty(payload)) send_control_packet(payload, path, now);
}

void PacketBuilder::send_close(PathId path, TimePoint now) {
  if (const std::optional<PathSnapshot> snapshot = paths_.find_snapshot(path, now))
    send_control_packet({.closes_connection = true}, *snapshot, now);
}

ByteView PacketBuilder::seal_payload(const RealtimePayload& payload, DatagramBuffer& buffer,
                                     TimePoint now) {
  ByteWriter writer = make_plaintext_writer(PacketSpace::kRealtime, buffer);
  encode_realtime_payload(payload, writer);
  if (!writer.is_valid()) return {};
  return protector_.seal_packet(PacketSpace::kRealtime, !payload.frames.empty(), buffer,
                                writer.get_size(), now);
}

std::optional<Transmit> PacketBuilder::build_control_packet(RealtimePayload& payload,
                                                            const PathSnapshot& path,
                                                            bool is_addressed,
                                                            DatagramBuffer& buffer, TimePoint now) {
  provider_.stamp_payload(path.link, payload, now);
  const TrafficClass traffic_class = classify_control(payload);
  const std::uint64_t number = protector_.get_next_packet_number(PacketSpace::kRealtime);
  if (const auto* address = std::get_if<SocketAddress>(&path.far_end)) {
    const ByteView packet = seal_payload(payload, buffer, now);
    if (packet.empty()) return std::nullopt;
    paths_.record_packet(path.id, number, /*has_media=*/false, /*requests_report=*/false, now);
    return Transmit{{path.link, *address}, traffic_class, packet};
  }
  DatagramBuffer packet_buffer;
  const ByteView packet = seal_payload(payload, packet_buffer, now);
  if (packet.empty()) return std::nullopt;
  if (is_addressed) {
    const Bytes addressed = encode_peer_datagram(AddressedPacket{context_.own_id, packet});
    return build_forward_request(path, {traffic_class, peer_, 0, addressed}, buffer);
  }
  // The relay selects the peer's links for a realtime packet, whichever the binding id names.
  return build_forward_request(path, {traffic_class, make_binding_id(peer_, LinkId{}), 0, packet},
                               buffer);
}

std::optional<Route> PacketBuilder::find_route(const PathSnapshot& path) const {
  const auto* relay = std::get_if<ServerId>(&path.far_end);
  if (relay == nullptr) return Route{path.link, std::get<SocketAddress>(path.far_end)};
  const std::optional<SocketAddress> address =
      context_.directory.find_relay_address(path.link, *relay);
  if (!address || context_.directory.find_forwarding_key() == nullptr) return std::nullopt;
  return Route{path.link, *address};
}

std::optional<Transmit> PacketBuilder::build_forward_request(const PathSnapshot& path,
                                                             ForwardRequest request,
                                                             DatagramBuffer& buffer) const {
  const std::optional<Route> route = find_route(path);
  if (!route) return std::nullopt;
  request.sender_serial = context_.directory.get_serial();
  const ByteView datagram =
      seal_relay_message(request, *context_.directory.find_forwarding_key(), buffer);
  if (datagram.empty()) return std::nullopt;
  return Transmit{*route, request.traffic_class, datagram};
}

LongFlowPacket PacketBuilder::make_long_packet(const PathSnapshot& path, const Media& media,
                                               const FlowHeader& header) const {
  return {.listener = peer_,
          .sender_serial = context_.directory.get_serial(),
          .hop = header.hop,
          .fields = media.fields,
          .traffic_class = media.traffic_class,
          .sender_link = path.link,
          .file_link = media.file_link,
          .options = media.options,
          .handover = header.handover,
          .packet = media.packet};
}

std::optional<Transmit> PacketBuilder::build_media_packet(const PathSnapshot& path,
                                                          const Media& media,
                                                          DatagramBuffer& buffer, TimePoint now) {
  const std::optional<Route> route = find_route(path);
  if (!route) return std::nullopt;
  ByteView datagram = media.packet;
  if (path.kind == PathKind::kRelayed) {
    const std::optional<FlowHeader> header = paths_.prepare_flow(path.id, media.options, now);
    if (!header) return std::nullopt;
    const SymmetricKey& key = *context_.directory.find_forwarding_key();
    const std::optional<PacketHeader> inner = decode_packet_header(media.packet);
    datagram =
        header->flow && inner && inner->is_frame_packet
            ? seal_short_flow_packet(peer_, *header->flow, media.fields, media.packet, key, buffer,
                                     now)
            : seal_long_flow_packet(make_long_packet(path, media, *header), key, buffer, now);
  }
  if (datagram.empty()) return std::nullopt;
  paths_.record_packet(path.id, media.realtime_number, !media.packet.empty(),
                       media.fields.requests_report, now);
  return Transmit{*route, media.traffic_class, datagram};
}

bool PacketBuilder::send_media(const PathSnapshot& path, const Media& media, TimePoint now) {
  if (media.packet.empty()) return false;
  if (const auto* relay = std::get_if<ServerId>(&path.far_end);
      relay != nullptr && !links_.get_leases().allows_media(path.link, *relay, now)) {
    // On a congested link, a burst of frames or further probes would renew the queue.
    const bool resumes_early =
        media.priority <= Priority::kVoice && !path.is_congested && !is_gateway_link(path.link);
    if (resumes_early) unleased_path_ = path.id;
    // A probe replaces the packet, so the path's state follows as with media.
    if (media.fields.requests_report || resumes_early) mark_probe(path.id, now, Priority::kVoice);
    return false;
  }
  DatagramBuffer buffer;
  const std::optional<Transmit> transmit = build_media_packet(path, media, buffer, now);
  if (transmit) links_.get_egress(path.link).send_datagram(*transmit, media.priority, now);
  return transmit.has_value();
}

std::optional<std::uint64_t> PacketBuilder::send_transfer_packet(PathId path, PacketSpace space,
                                                                 ByteView header, ByteView data,
                                                                 TimePoint now, LinkId file_link) {
  const std::optional<PathSnapshot> snapshot = paths_.find_snapshot(path, now);
  const bool has_media = space >= PacketSpace::kFirstFile;
  if (!snapshot || (has_media && !snapshot->may_send_media)) return std::nullopt;
  DatagramBuffer packet_buffer;
  ByteWriter writer = make_plaintext_writer(space, packet_buffer);
  writer.write_bytes(header);
  writer.write_bytes(data);
  if (!writer.is_valid()) return std::nullopt;
  const std::uint64_t number = protector_.get_next_packet_number(space);
  const ByteView packet =
      protector_.seal_packet(space, has_media, packet_buffer, writer.get_size(), now);
  // The number is taken, so a packet that cannot leave counts as lost.
  if (has_media) {
    const bool requests_report = snapshot->kind == PathKind::kRelayed &&
                                 paths_.needs_report(path, /*is_primary=*/false, now);
    // The relay's own RTT may be that of a queue, which earns no longer limit.
    const LinkCandidates* remote = paths_.get_peer_candidates().find_link(file_link);
    const Duration base_delay =
        std::max(snapshot->base_delay, remote == nullptr ? Duration{} : remote->pool_delay);
    send_media(*snapshot,
               {.packet = packet,
                .traffic_class = TrafficClass::kFile,
                .priority = Priority::kFile,
                .options = {.allows_long_timeout = 2 * base_delay > kMaxVoiceRtt},
                .fields = {.requests_report = requests_report},
                .file_link = file_link},
               now);
    return number;
  }
  DatagramBuffer buffer;
  const std::optional<Transmit> transmit =
      snapshot->kind == PathKind::kRelayed
          ? build_forward_request(
                *snapshot, {TrafficClass::kFile, make_binding_id(peer_, file_link), 0, packet},
                buffer)
          : Transmit{*find_route(*snapshot), TrafficClass::kFile, packet};
  if (transmit) links_.get_egress(snapshot->link).send_datagram(*transmit, Priority::kFile, now);
  return number;
}

void PacketBuilder::announce_call(RealtimePayload& payload, const PathSnapshot& path,
                                  TimePoint now) {
  provider_.fill_field(DueField::kCallList, path, payload, now);
  if (!payload.call_list.empty() && estimate_encoded_size(payload) <= kMinMtuPayloadSize) return;
  payload.call_list = {};
  send_call_list(path, now);
}

ByteView PacketBuilder::seal_frames(const VoicePacket& packet, std::size_t fallback_count,
                                    const CallState& call, const PathSnapshot& path,
                                    bool requests_feedback, DatagramBuffer& buffer, TimePoint now) {
  RealtimePayload payload{
      .requests_feedback = requests_feedback,
      .precedes_pair = packet.next_interval > call.send_cadence.get_interval() * 3 / 2};
  const std::size_t first_index =
      packet.has_local_repeats && path.kind != PathKind::kLocal ? packet.repeated_count : 0;
  for (const PendingFrame& frame : frames_.get_frames()) {
    const std::uint64_t index = frame.sequence - packet.first_sequence;
    if (frame.call != packet.call || index < first_index || index >= packet.frame_count) continue;
    payload.frames.push_back(
        make_voice_frame(frame, call.entry.number, index < fallback_count, now));
    payload.has_full_sequences |= call.rate.needs_full_sequence(frame.sequence);
  }
  if (payload.frames.empty()) return {};
  if (!call.is_accepted) announce_call(payload, path, now);
  provider_.stamp_payload(path.link, payload, now);
  if (takes_fan_out(call, path)) {
    const ByteView packet =
        links_.get_group_sender().seal_packet(*call.member, payload, protector_, buffer);
    if (!packet.empty()) return packet;
  }
  const bool has_only_frames =
      payload.clock_epoch == 0 && payload.clock_report.empty() && !payload.refuses_frame_packets;
  if (path.kind == PathKind::kRelayed && allows_frame_packets_ && call.is_accepted &&
      has_only_frames && fits_frame_packet(payload)) {
    return seal_frame_packet(payload, protector_, buffer);
  }
  return seal_payload(payload, buffer, now);
}

bool PacketBuilder::send_voice_packet(VoicePacket& packet, const PathSnapshot& path,
                                      const PathSnapshot* primary, TimePoint now) {
  const CallState* call = calls_.find_call(packet.call);
  if (call == nullptr || !path.may_send_media || std::ranges::count(packet.paths, path.id) > 0)
    return false;
  const bool is_primary = primary == nullptr || primary->id == path.id;
  const bool is_emergency = call->entry.options.priority == CallPriority::kEmergency;
  const bool has_direct_primary =
      !is_primary && primary->kind != PathKind::kRelayed && primary->state == PathState::kUsable;
  Media media{
      .traffic_class = TrafficClass::kVoice,
      .priority = is_emergency ? Priority::kEmergency
                  : is_primary ? Priority::kVoice
                               : Priority::kCopy,
      .options = {.is_copy = has_direct_primary,
                  .is_emergency = is_emergency,
                  .allows_long_timeout = call->entry.options.deadline > kDefaultFrameDeadline},
      .fields = {paths_.needs_report(path.id, is_primary, now), packet.next_interval}};
  if (has_direct_primary) media.options.primary_link = primary->remote_link.value_or(LinkId{});
  paths_.set_has_long_deadline(media.options.allows_long_timeout);
  DatagramBuffer buffer;
  if (path.kind != PathKind::kRelayed) {
    // The copy of a frame that is likely to arrive takes the smaller encoding.
    const bool is_fallback =
        has_direct_primary && context_.tuning.redundancy_mode == RedundancyMode::kAdaptive;
    media.packet = seal_frames(packet, is_fallback ? packet.frame_count : packet.repeated_count,
                               *call, path, media.fields.requests_report, buffer, now);
    media.realtime_number = protector_.get_next_packet_number(PacketSpace::kRealtime) - 1;
  } else {
    if (packet.relayed_bytes.empty()) {
      const ByteView bytes = seal_frames(packet, packet.repeated_count, *call, path,
                                         /*requests_feedback=*/false, buffer, now);
      packet.relayed_bytes.assign(bytes.begin(), bytes.end());
      packet.relayed_number = protector_.get_next_packet_number(PacketSpace::kRealtime) - 1;
    }
    media.packet = packet.relayed_bytes;
    media.realtime_number = packet.relayed_number;
  }
  const bool is_shared = takes_fan_out(*call, path) && decode_shared_packet(media.packet);
  if (!(is_shared ? send_shared_packet(path, media, *call, is_primary, now)
                  : send_media(path, media, now)))
    return false;
  packet.paths.push_back(path.id);
  return true;
}

bool PacketBuilder::takes_fan_out(const CallState& call, const PathSnapshot& path) const {
  // Gateways do not forward a fan-out request.
  return call.member && call.member->prefers_fan_out && call.member->cipher &&
         path.kind == PathKind::kRelayed && !is_virtual_link(path.link);
}

bool PacketBuilder::send_shared_packet(const PathSnapshot& path, const Media& media,
                                       const CallState& call, bool is_primary, TimePoint now) {
  GroupSender& group = links_.get_group_sender();
  const ServerId first_relay = group.get_router(path.link).select_first_relay(
      path, {call.entry.options.deadline, call.member->has_many_listeners()}, now);
  if (!links_.get_leases().allows_media(path.link, first_relay, now))
    return send_media(path, media, now);
  const std::optional<FlowHeader> header =
      paths_.prepare_flow(path.id, media.options, now, first_relay);
  if (!header) return false;
  group.add_packet(make_long_packet(path, media, *header),
                   {first_relay, std::get<ServerId>(path.far_end)}, is_primary, now);
  paths_.record_packet(path.id, media.realtime_number, /*has_media=*/true,
                       media.fields.requests_report, now);
  return true;
}

bool PacketBuilder::queue_frames(const Frames& frames, PathId primary,
                                 std::span<const PathId> copies, TimePoint now) {
  const std::optional<PathSnapshot> primary_path = paths_.find_snapshot(primary, now);
  if (!primary_path) return false;
  bool is_sent = false;
  for (std::size_t begin = 0, count = 0; begin < frames.frames.size(); begin += count) {
    count = count_fitting_frames(frames, begin);
    // A repetition is not worth a packet of its own.
    if (begin + count <= frames.repeated_count) continue;
    VoicePacket& packet = voice_packets_.emplace_back(
        VoicePacket{.call = frames.call.id,
                    .first_sequence = frames.frames[begin]->sequence,
                    .frame_count = static_cast<std::uint16_t>(count),
                    .repeated_count =
                        static_cast<std::uint16_t>(std::max(frames.repeated_count, begin) - begin),
                    .has_local_repeats = primary_path->kind == PathKind::kLocal,
                    .next_interval = frames.next_interval,
                    .deadline = frames.frames[begin + count - 1]->deadline});
    is_sent |= send_voice_packet(packet, *primary_path, &*primary_path, now);
    for (const PathId copy : copies) {
      if (const std::optional<PathSnapshot> path = paths_.find_snapshot(copy, now))
        is_sent |= send_voice_packet(packet, *path, &*primary_path, now);
    }
  }
  return is_sent;
}

void PacketBuilder::retransmit_frames(PathId path, Duration delay, TimePoint now) {
  const std::optional<PathSnapshot> snapshot = paths_.find_snapshot(path, now);
  for (VoicePacket& packet : voice_packets_) {
    if (snapshot && now + delay <= packet.deadline)
      send_voice_packet(packet, *snapshot, /*primary=*/nullptr, now);
  }
}

void PacketBuilder::release_unleased_frames(Duration margin, TimePoint now) {
  const std::optional<PathSnapshot> path =
      unleased_path_ ? paths_.find_snapshot(*unleased_path_, now) : std::nullopt;
  if (path && !voice_packets_.empty() &&
      !links_.get_leases().allows_media(path->link, std::get<ServerId>(path->far_end), now)) {
    return;
  }
  unleased_path_.reset();
  if (path) retransmit_frames(path->id, path->base_delay + path->queue_delay + margin, now);
}

void PacketBuilder::drop_expired_packets(TimePoint now) {
  std::erase_if(voice_packets_, [now](const VoicePacket& each) { return now >= each.deadline; });
  if (voice_packets_.empty()) voice_packets_.shrink_to_fit();
}

}  // namespace roamlink::call_core
