#include "call_core/internal/group_sender.h"

#include <algorithm>

#include "base/random.h"
#include "call_core/internal/link_table.h"
#include "call_core/ip_overhead.h"
#include "crypto/shared_packet_protection.h"
#include "wire/fan_out_flows.h"

namespace roamlink::call_core {
namespace {

// A request fits an MTU of 576 bytes if its body allows that, because a larger one could be lost
// for all listeners where the packet of each would pass.
constexpr std::size_t kSmallContentSize = 576 - kIpv6UdpHeaderSize - kMaxFanOutHeaderSize;
// With its headers, a request is no larger than the largest realtime packet.
constexpr std::size_t kMaxContentSize = kMaxRealtimePayloadSize + 16;
constexpr std::size_t kMaxEntrySize = kFanOutFlowFieldsSize + kMaxFanOutFlowSize;

}  // namespace

ByteView GroupSender::seal_frames(const MemberCall& member, const RealtimePayload& payload) {
  RealtimePayload shared{.timestamp = payload.timestamp, .frames = payload.frames};
  for (VoiceFrame& frame : shared.frames) {
    frame.call = {};
    frame.sequence = static_cast<std::uint16_t>(frame.sequence + member.sequence_offset);
  }
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  encode_realtime_payload(shared, writer);
  const ByteView plaintext = writer.get_written();
  for (const Body& body : bodies_) {
    if (body.cipher == member.cipher && std::ranges::equal(body.plaintext, plaintext))
      return body.sealed;
  }
  Body& body = bodies_.emplace_back(
      Body{member.cipher, {plaintext.begin(), plaintext.end()}, Bytes(kBodyPrefixSize)});
  body.sealed.insert(body.sealed.end(), plaintext.begin(), plaintext.end());
  seal_body(member.cipher->key, member.cipher->packet_count++, body.sealed);
  return body.sealed;
}

ByteView GroupSender::seal_packet(const MemberCall& member, const RealtimePayload& payload,
                                  PacketProtector& protector, DatagramBuffer& buffer) {
  RealtimePayload own = payload;
  own.frames.clear();
  std::array<std::uint8_t, kRealtimePrefixSize + kMaxTrailerSize> own_buffer{};
  ByteWriter own_writer(MutableByteView(own_buffer).first(own_buffer.size() - kSharedTagSize));
  encode_realtime_payload(own, own_writer);
  if (!own_writer.is_valid() || payload.has_full_sequences ||
      estimate_encoded_size(payload) + kMaxEntrySize > kMaxContentSize) {
    return {};
  }
  const MutableByteView trailer =
      MutableByteView(own_buffer)
          .subspan(kRealtimePrefixSize,
                   own_writer.get_size() - kRealtimePrefixSize + kSharedTagSize);
  const ByteView body = seal_frames(member, payload);
  const PacketProtector::SharedSlot slot = protector.reserve_shared_packet();
  seal_trailer({slot.key, slot.packet_number, member.cipher->group, member.cipher->key.epoch},
               slot.header, body, trailer);
  ByteWriter writer(buffer);
  encode_shared_packet({slot.header, body, trailer}, writer);
  return writer.get_written();
}

FanOutRouter& GroupSender::get_router(LinkId link) {
  return routers_.try_emplace(link, context_, links_, link).first->second;
}

void GroupSender::add_packet(LongFlowPacket flow, FanOutRoute route, bool is_primary,
                             TimePoint now) {
  const SharedPacket packet =
      flow.packet.empty() ? SharedPacket{} : decode_shared_packet(flow.packet).value();
  flow.set_wide_time(make_wide_hop_time(now));
  flow.report_binding = make_binding_id(context_.own_id, flow.sender_link);
  std::array<std::uint8_t, kMaxEntrySize> buffer{};
  ByteWriter writer(buffer);
  encode_fan_out_flow_fields(flow, writer);
  const ByteView fields = writer.get_written();
  encode_fan_out_flow({route.listener_relay, flow, packet}, writer);
  const ByteView entry = writer.get_written().subspan(fields.size());
  const std::size_t max_size = packet.body.size() + writer.get_size() <= kSmallContentSize
                                   ? kSmallContentSize
                                   : kMaxContentSize;
  const std::pair listener(route.listener_relay, flow.listener);
  auto request = std::ranges::find_if(requests_, [&](const Request& each) {
    return each.relay == route.first_relay && std::ranges::equal(each.body, packet.body) &&
           std::ranges::equal(ByteView(each.entries).first(fields.size()), fields) &&
           each.body.size() + each.entries.size() + entry.size() <= max_size &&
           std::ranges::count(each.listeners, listener) == 0;
  });
  if (request == requests_.end()) {
    request = requests_.insert(request, {flow.sender_link,
                                         route.first_relay,
                                         {packet.body.begin(), packet.body.end()},
                                         {fields.begin(), fields.end()}});
  }
  request->entries.insert(request->entries.end(), entry.begin(), entry.end());
  request->listeners.push_back(listener);
  request->has_primary |= is_primary;
}

void GroupSender::remove_link(LinkId link) {
  routers_.erase(link);
  std::erase_if(requests_, [link](const Request& request) { return request.link == link; });
}

void GroupSender::flush_packets(TimePoint now) {
  for (auto& [link, router] : routers_) {
    if (std::ranges::count(requests_, link, &Request::link) == 0) continue;
    for (const auto& [route, hop] : router.poll_hop_probes(now)) {
      add_packet({.listener = context_.own_id,
                  .hop = hop,
                  .fields = {.requests_report = true},
                  .traffic_class = TrafficClass::kCheck,
                  .sender_link = link},
                 route, /*is_primary=*/false, now);
    }
  }
  std::ranges::stable_partition(requests_, &Request::has_primary);
  for (const Request& request : requests_)
    get_router(request.link).send_leading_probe(request.has_primary, now);
  for (const Request& request : requests_) send_request(request);
  for (const Request& request : requests_) get_router(request.link).send_trailing_probe(now);
  requests_.clear();
  bodies_.clear();
}

void GroupSender::send_request(const Request& request) {
  if (sequence_ == 0) stream_ = generate_random<std::uint16_t>(context_.random);
  context_.directory.send_fan_out(request.link,
                                  {.shard_byte = static_cast<std::uint8_t>(context_.own_id),
                                   .relay = request.relay,
                                   .stream = stream_,
                                   .sequence = sequence_,
                                   .body = request.body,
                                   .entries = request.entries,
                                   .has_flows = true});
  sequence_ = (sequence_ + 1) % (1U << kFanOutSequenceBits);
}

}  // namespace roamlink::call_core
