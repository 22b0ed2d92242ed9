#include "path/fan_out_sender.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/random.h"
#include "crypto/relay_authentication.h"

namespace roamlink {
namespace {

// With its headers, a request is no larger than the largest realtime packet.
constexpr std::size_t kMaxContentSize = kMaxRealtimePayloadSize + 16;
constexpr std::size_t kMaxEntrySize = 17 + kMaxTrailerSize;
// A recovery that is under way this soon after the choice of a relay began before it.
constexpr Duration kMinRelayTrial = 400ms;
// Covers jitter, and the difference between the two ends' estimates of the clock offset.
constexpr Duration kDetourTolerance = 4ms;

/// Returns the fields of `payload` beside its frames and its prefix, or nothing if they do not fit.
ByteView encode_own_fields(RealtimePayload payload, MutableByteView buffer) {
  payload.frames.clear();
  ByteWriter writer(buffer.first(kRealtimePrefixSize + kMaxTrailerSize - kSharedTagSize));
  encode_realtime_payload(payload, writer);
  return writer.is_valid() ? writer.get_written().subspan(kRealtimePrefixSize) : ByteView{};
}

using FieldBuffer = std::array<std::uint8_t, kRealtimePrefixSize + kMaxTrailerSize>;

}  // namespace

bool FanOutSender::can_share(const RealtimePayload& payload) {
  FieldBuffer buffer{};
  return !encode_own_fields(payload, buffer).empty() &&
         estimate_encoded_size(payload) + kMaxEntrySize <= kMaxContentSize;
}

std::uint64_t FanOutSender::add_packet(const Listener& listener, const Destination& destination,
                                       const RealtimePayload& payload, PacketProtector& protector) {
  const SocketAddress relay =
      directory_.find_relay_address(destination.link, destination.server).value_or(SocketAddress{});
  Packet& packet = packets_.emplace_back(Packet{.cipher = listener.cipher,
                                                .destination = destination,
                                                .family = relay.get_family(),
                                                .is_recovering = listener.is_recovering,
                                                .history_size = payload.frames.front().sequence,
                                                .timestamp = payload.timestamp,
                                                .slot = protector.reserve_shared_packet()});
  for (VoiceFrame frame : payload.frames) {
    const ByteView bytes = std::exchange(frame.payload, {});
    frame.call = {};
    frame.sequence = static_cast<std::uint16_t>(frame.sequence + listener.sequence_offset);
    packet.frames.push_back({frame, {bytes.begin(), bytes.end()}});
  }
  FieldBuffer buffer{};
  const ByteView fields = encode_own_fields(payload, buffer);
  packet.trailer.assign(fields.begin(), fields.end());
  packet.trailer.resize(fields.size() + kSharedTagSize);
  return packet.slot.packet_number;
}

bool FanOutSender::can_join(const Packet& packet, const Batch& batch) {
  const Packet& first = *batch.front();
  const auto is_in_body = [&](const StoredFrame& own) {
    return std::ranges::any_of(first.frames, [&](const StoredFrame& shared) {
      return shared.frame.sequence == own.frame.sequence &&
             shared.frame.is_fallback == own.frame.is_fallback;
    });
  };
  // The listener has no sequence number for a frame from before its call.
  const auto is_in_call = [&](const StoredFrame& shared) {
    return static_cast<std::int16_t>(packet.frames.front().frame.sequence -
                                     shared.frame.sequence) <= packet.history_size;
  };
  const auto has_same_binding = [&](const Packet* other) {
    return other->destination.binding == packet.destination.binding;
  };
  return packet.cipher == first.cipher && packet.destination.link == first.destination.link &&
         packet.family == first.family && packet.timestamp == first.timestamp &&
         packet.is_recovering == first.is_recovering &&
         std::ranges::all_of(packet.frames, is_in_body) &&
         std::ranges::all_of(first.frames, is_in_call) &&
         std::ranges::none_of(batch, has_same_binding);
}

void FanOutSender::flush(TimePoint now) {
  // A listener whose packet has fewer frames ignores the others, as it does any copy.
  std::ranges::stable_sort(packets_, std::greater(),
                           [](const Packet& packet) { return packet.frames.size(); });
  for (Packet& first : packets_) {
    if (std::exchange(first.is_sent, true)) continue;
    Batch batch{&first};
    for (Packet& packet : packets_) {
      if (packet.is_sent || !can_join(packet, batch)) continue;
      packet.is_sent = true;
      batch.push_back(&packet);
    }
    route_batch(batch, now);
  }
  packets_.clear();
}

ServerId FanOutSender::select_relay(const Batch& batch, TimePoint now) {
  // It is always some listener's own relay, so that listener's answers show whether it works.
  absl::InlinedVector<ServerId, 8> relays;
  for (const Packet* packet : batch) relays.push_back(packet->destination.server);
  const bool has_several = std::ranges::count(relays, relays.front()) < std::ssize(relays);
  const bool is_recovering = batch.front()->is_recovering;
  RelayChoice& choice = choices_.at(to_underlying(batch.front()->destination.link));
  if (is_recovering && 2 * batch.size() > choice.entry_count && choice.relay &&
      now - choice.time > kMinRelayTrial) {
    choice.suspect = std::exchange(choice.relay, std::nullopt);
  }
  if (!has_several) return relays.front();
  relays.erase(std::remove(relays.begin(), relays.end(), choice.suspect), relays.end());
  // Any of them may have failed.
  if (is_recovering) return relays[recovery_count_++ % relays.size()];
  if (std::ranges::count(relays, choice.relay) == 0) {
    choice.relay = std::ranges::max(
        relays, {}, [&](ServerId relay) { return std::ranges::count(relays, relay); });
    choice.time = now;
  }
  choice.entry_count = batch.size();
  return *choice.relay;
}

ByteView FanOutSender::encode_body(const Batch& batch, MutableByteView buffer) {
  const Packet& first = *batch.front();
  RealtimePayload payload{.sender_link = first.destination.link, .timestamp = first.timestamp};
  for (const StoredFrame& stored : first.frames) {
    VoiceFrame& frame = payload.frames.emplace_back(stored.frame);
    frame.payload = stored.payload;
    for (const Packet* packet : batch) {
      for (const StoredFrame& own : packet->frames)
        frame.has_no_predecessor &=
            own.frame.has_no_predecessor || own.frame.sequence != frame.sequence;
    }
  }
  ByteWriter writer(buffer);
  writer.reserve_bytes(kBodyPrefixSize);
  encode_realtime_payload(payload, writer);
  seal_body(first.cipher->key, first.cipher->packet_count++, writer.get_written());
  return writer.get_written();
}

void FanOutSender::route_batch(const Batch& batch, TimePoint now) {
  const ServerId relay = select_relay(batch, now);
  Duration uplink_queue_delay = Duration::max();
  std::optional<Duration> shortest_hop;
  for (const Packet* packet : batch) {
    uplink_queue_delay = std::min(uplink_queue_delay, packet->destination.queue_delay);
    if (const std::optional<Duration> delay = packet->destination.detour->get_delay(relay, now))
      shortest_hop = std::min(*delay, shortest_hop.value_or(*delay));
  }
  if (shortest_hop) {
    assumed_hop_delay_ = *shortest_hop;
    hop_time_ = now;
  } else if (now - hop_time_ > DetourEstimator::kMemory) {
    assumed_hop_delay_ = {};
  }
  std::map<ServerId, Batch> batches;
  for (Packet* packet : batch) {
    const Destination& destination = packet->destination;
    const Duration hop_delay =
        destination.detour->get_delay(relay, now).value_or(assumed_hop_delay_);
    const bool is_late =
        hop_delay > kDetourTolerance && hop_delay + kDetourTolerance > destination.slack;
    if (!is_late && destination.server != relay)
      destination.detour->record_packet(relay, uplink_queue_delay, now);
    batches[is_late ? destination.server : relay].push_back(packet);
  }
  for (const auto& [server, each] : batches) send_batch(each, server);
}

void FanOutSender::send_batch(const Batch& batch, ServerId relay) {
  const GroupCipher& cipher = *batch.front()->cipher;
  const LinkId link = batch.front()->destination.link;
  DatagramBuffer body_buffer;
  const ByteView body = encode_body(batch, body_buffer);
  DatagramBuffer entry_buffer;
  ByteWriter entries(entry_buffer);
  for (Packet* packet : batch) {
    if (entries.get_size() > 0 &&
        body.size() + entries.get_size() + kMaxEntrySize > kMaxContentSize) {
      send_request(link, relay, body, entries.get_written());
      entries = ByteWriter(entry_buffer);
    }
    const PacketProtector::SharedSlot& slot = packet->slot;
    seal_trailer({slot.key, slot.packet_number, cipher.group, cipher.key.epoch}, slot.header, body,
                 packet->trailer);
    encode_fan_out_entry({packet->destination.server,
                          packet->destination.binding,
                          packet->destination.needs_recent_proof,
                          {slot.header, body, packet->trailer}},
                         entries);
  }
  send_request(link, relay, body, entries.get_written());
}

void FanOutSender::send_request(LinkId link, ServerId relay, ByteView body, ByteView entries) {
  if (sequence_ == 0) stream_ = generate_random<std::uint16_t>(random_);
  directory_.send_fan_out(link, {.shard_byte = static_cast<std::uint8_t>(own_id_),
                                 .relay = relay,
                                 .stream = stream_,
                                 .sequence = sequence_,
                                 .body = body,
                                 .entries = entries});
  sequence_ = (sequence_ + 1) % (1U << kFanOutSequenceBits);
}

}  // namespace roamlink
