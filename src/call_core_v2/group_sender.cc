#include "call_core_v2/group_sender.h"

#include <algorithm>

#include "base/random.h"
#include "call_core/ip_overhead.h"
#include "call_core_v2/link_table.h"
#include "crypto/shared_packet_protection.h"

namespace roamlink::v2 {
namespace {

// A request fits an MTU of 576 bytes if its body allows that, because a larger one could be lost
// for all listeners where the packet of each would pass.
constexpr std::size_t kSmallContentSize = 576 - kIpv6UdpHeaderSize - kMaxFanOutHeaderSize;
// With its headers, a request is no larger than the largest realtime packet.
constexpr std::size_t kMaxContentSize = kMaxRealtimePayloadSize + 16;
constexpr std::size_t kMaxEntrySize = 17 + kMaxTrailerSize;

// Their entries have 144 bytes, and the rest of a request with one frame has 140.
constexpr std::size_t kManyListenerCount = 6;
constexpr Duration kCountLifetime = 1s;
// More than the servers of one site differ by.
constexpr Duration kMaxDetour = 15ms;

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

RelayProber& GroupSender::get_prober(LinkId link) {
  return probers_.try_emplace(link, context_, links_, link).first->second;
}

std::optional<ServerId> GroupSender::select_relay(LinkId link, ServerId listener_relay,
                                                  TimePoint now) {
  const std::optional<ServerId> copying_relay = get_prober(link).select_copying_relay(now);
  if (!copying_relay) return std::nullopt;
  const Duration detour =
      links_.get_base_rtt(link, *copying_relay) - links_.get_base_rtt(link, listener_relay);
  return detour > kMaxDetour ? listener_relay : *copying_relay;
}

void GroupSender::add_packet(ByteView packet, const Destination& destination, TimePoint now) {
  probers_.at(destination.link).record_use(destination.relay, now);
  const SharedPacket parts = decode_shared_packet(packet).value();
  std::array<std::uint8_t, kMaxEntrySize> buffer{};
  ByteWriter writer(buffer);
  // The listener's relay selects the links, whichever the binding id names.
  encode_fan_out_entry({destination.relay, make_binding_id(destination.listener, LinkId{}),
                        destination.needs_recent_proof, parts},
                       writer);
  const ByteView entry = writer.get_written();
  const std::size_t max_size =
      parts.body.size() + entry.size() <= kSmallContentSize ? kSmallContentSize : kMaxContentSize;
  auto request = std::ranges::find_if(requests_, [&](const Request& each) {
    return each.link == destination.link && each.relay == destination.first_relay &&
           std::ranges::equal(each.body, parts.body) &&
           each.body.size() + each.entries.size() + entry.size() <= max_size &&
           std::ranges::count(each.listeners, destination.listener) == 0;
  });
  if (request == requests_.end()) {
    request = requests_.insert(request, {destination.link,
                                         destination.first_relay,
                                         destination.relay,
                                         {parts.body.begin(), parts.body.end()}});
  }
  request->entries.insert(request->entries.end(), entry.begin(), entry.end());
  if (request->common_relay != destination.relay) request->common_relay.reset();
  request->listeners.push_back(destination.listener);
  if (destination.avoids_copying_relay) ++request->avoiding_count;
  request->has_primary |= destination.is_primary;
}

void GroupSender::request_probe(LinkId link, ServerId relay) {
  if (const auto entry = probers_.find(link); entry != probers_.end())
    entry->second.request_probe(relay);
}

bool GroupSender::reserve_probe(TimePoint now) {
  if (!is_request_due(kPrimaryRequestInterval, now - listener_probe_time_)) return false;
  listener_probe_time_ = now;
  return true;
}

PathState GroupSender::get_relay_state(LinkId link, ServerId relay, TimePoint now) const {
  const auto entry = probers_.find(link);
  return entry == probers_.end() ? PathState::kUnvalidated : entry->second.get_state(relay, now);
}

bool GroupSender::has_many_listeners() const { return listener_count_ >= kManyListenerCount; }

bool GroupSender::has_failure_since(TimePoint time) const {
  return std::ranges::any_of(
      probers_, [time](const auto& entry) { return entry.second.get_failure_time() >= time; });
}

void GroupSender::remove_link(LinkId link) {
  probers_.erase(link);
  std::erase_if(requests_, [link](const Request& request) { return request.link == link; });
}

void GroupSender::check_relays(LinkId link, RelayProber& prober, TimePoint now) {
  if (prober.advance(now)) {
    // A link is suspect only if another one receives.
    for (const LinkSnapshot& other : links_.get_snapshots()) {
      if (other.id == link || other.role > LinkRole::kStandby) continue;
      RelayProber& other_prober = get_prober(other.id);
      if (const std::optional<ServerId> home = other_prober.select_copying_relay(now)) {
        other_prober.request_probe(*home);
        other_prober.send_probes(/*is_primary=*/false, now);
      }
    }
  }
  std::size_t listener_count = 0;
  std::size_t avoiding_count = 0;
  bool is_primary = false;
  for (const Request& request : requests_) {
    if (request.link != link) continue;
    listener_count += request.listeners.size();
    avoiding_count += request.avoiding_count;
    is_primary |= request.has_primary;
  }
  if (listener_count == 0) return;
  if (listener_count >= listener_count_ || now - count_time_ > kCountLifetime) {
    listener_count_ = listener_count;
    count_time_ = now;
  }
  prober.send_probes(is_primary, now);
  if (avoiding_count > 1 && 2 * avoiding_count > listener_count) prober.reject_copying_relay(now);
}

void GroupSender::flush_packets(TimePoint now) {
  // The probes go first, so that the time for which a request occupies the link is no queue.
  for (auto& [link, prober] : probers_) check_relays(link, prober, now);
  std::ranges::stable_partition(requests_, &Request::has_primary);
  for (const Request& request : requests_) send_request(request);
  requests_.clear();
  bodies_.clear();
}

void GroupSender::send_request(const Request& request) {
  if (sequence_ == 0) stream_ = generate_random<std::uint16_t>(context_.random);
  context_.directory.send_fan_out(request.link,
                                  {.shard_byte = static_cast<std::uint8_t>(context_.own_id),
                                   .relay = request.common_relay.value_or(request.relay),
                                   .stream = stream_,
                                   .sequence = sequence_,
                                   .body = request.body,
                                   .entries = request.entries});
  sequence_ = (sequence_ + 1) % (1U << kFanOutSequenceBits);
}

TimePoint GroupSender::get_next_timeout() const {
  TimePoint timeout = requests_.empty() ? kNever : kDistantPast;
  for (const auto& [link, prober] : probers_)
    timeout = std::min(timeout, prober.get_next_timeout());
  return timeout;
}

}  // namespace roamlink::v2
