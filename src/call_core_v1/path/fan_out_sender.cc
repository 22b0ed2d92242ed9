#include "path/fan_out_sender.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/random.h"
#include "crypto/relay_authentication.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

// With its headers, a request is no larger than the largest realtime packet.
constexpr std::size_t kMaxContentSize = kMaxRealtimePayloadSize + 16;
// Likewise for an MTU of 576 bytes, with IPv6. A larger request could be lost for all listeners
// where the packet of each would pass.
constexpr std::size_t kMinMtuContentSize = 576 - 48 - kMaxFanOutHeaderSize;
constexpr std::size_t kMaxEntryHeaderSize = 17;
constexpr std::size_t kMaxEntrySize = kMaxEntryHeaderSize + kMaxTrailerSize;
constexpr std::size_t kMinEntrySize = 15 + 1 + kSharedTagSize;
// These three are for one frame on one link.
constexpr std::size_t kMaxDirectCopyCount = 8;
constexpr std::size_t kMaxCopiedRecoveryCount = 3;
constexpr std::size_t kMaxSpareRequestCount = 4;
// Longer than the interval of a recovery's copies.
constexpr Duration kMassRecoveryMemory = 70ms;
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
      directory_.find_relay_address(destination.route.link, destination.route.server)
          .value_or(SocketAddress{});
  Packet& packet = packets_.emplace_back(Packet{.cipher = listener.cipher,
                                                .destination = destination,
                                                .family = relay.get_family(),
                                                .is_recovering = listener.is_recovering,
                                                .history_size = payload.frames.front().sequence,
                                                .timestamp = payload.timestamp,
                                                .slot = protector.reserve_shared_packet()});
  Answers& answers = relay_answers_[destination.route.server];
  answers = {std::max(answers.answered_send_time, destination.answers.answered_send_time),
             std::max(answers.overdue_send_time, destination.answers.overdue_send_time)};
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
  return packet.cipher == first.cipher &&
         packet.destination.route.link == first.destination.route.link &&
         packet.family == first.family && packet.timestamp == first.timestamp &&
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
  loads_.fill({});
}

std::optional<Duration> FanOutSender::get_best_slack(const Batch& batch, ServerId server) {
  std::optional<Duration> slack;
  for (const Packet* packet : batch) {
    if (packet->destination.route.server == server)
      slack = std::max(slack, std::optional(packet->destination.slack));
  }
  return slack;
}

ServerId FanOutSender::select_relay(const Batch& batch, TimePoint now) {
  RelayChoice& choice = choices_.at(to_underlying(batch.front()->destination.route.link));
  const std::size_t recovering_count = std::ranges::count_if(batch, &Packet::is_recovering);
  // The relay's own listeners show that it works while those of another one recover.
  std::ptrdiff_t confirmed_surplus = 0;
  for (const Packet* packet : batch) {
    if (packet->destination.route.server == choice.relay)
      confirmed_surplus += packet->is_recovering ? -1 : 1;
  }
  if (2 * recovering_count > choice.entry_count && choice.relay && confirmed_surplus <= 0 &&
      now - choice.time > kMinRelayTrial) {
    choice.suspect = std::exchange(choice.relay, std::nullopt);
    choice.time = now;
  }
  // It is always some listener's own relay, so that listener's answers show whether it works.
  Relays relays;
  Relays confirmed_relays;
  for (const Packet* packet : batch) {
    const ServerId server = packet->destination.route.server;
    if (server == choice.suspect && now - choice.time <= kMinRelayTrial) continue;
    relays.push_back(server);
    if (!packet->is_recovering) confirmed_relays.push_back(server);
  }
  if (relays.empty()) return *choice.suspect;
  // Any of them may have failed.
  if (confirmed_relays.empty()) return relays[recovery_count_++ % relays.size()];
  if (std::ranges::count(confirmed_relays, choice.relay) == 0) {
    const ServerId relay = std::ranges::max(confirmed_relays, {}, [&](ServerId each) {
      return std::ranges::count(confirmed_relays, each);
    });
    if (batch.size() == 1) return relay;
    choice.relay = relay;
    choice.time = now;
  }
  const auto get_slack = [&](ServerId server) {
    return get_best_slack(batch, server).value_or(Duration{});
  };
  if (const ServerId nearest = std::ranges::max(confirmed_relays, {}, get_slack);
      choice.is_distant && get_slack(nearest) > get_slack(*choice.relay) + kDetourTolerance) {
    choice.relay = nearest;
  }
  choice.entry_count = batch.size();
  return *choice.relay;
}

ByteView FanOutSender::encode_body(const Batch& batch, MutableByteView buffer) {
  const Packet& first = *batch.front();
  RealtimePayload payload{.sender_link = first.destination.route.link,
                          .timestamp = first.timestamp};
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

bool FanOutSender::doubts_hop(const Packet& packet, ServerId relay) {
  const Destination& destination = packet.destination;
  // A queue explains a loss, and more requests would lengthen it.
  return !destination.is_congested && destination.route.server != relay &&
         (packet.is_recovering ||
          destination.detour->get_state(relay, destination.route) == HopState::kSuspect);
}

FanOutSender::Relays FanOutSender::select_spare_relays(const Batch& batch, ServerId relay,
                                                       TimePoint now) {
  const bool is_limited =
      has_mass_recovery(now) || std::ranges::any_of(batch, [](const Packet* packet) {
        return packet->destination.limits_voice;
      });
  Relays relays;
  for (const Packet* packet : batch) {
    const RelayRoute& route = packet->destination.route;
    if (doubts_hop(*packet, relay) && !(has_mass_recovery(now) && is_suspect_relay(route, now)) &&
        std::ranges::count(relays, route.server) == 0) {
      relays.push_back(route.server);
    }
  }
  std::size_t& spare_count =
      loads_.at(to_underlying(batch.front()->destination.route.link)).spare_request_count;
  const std::size_t max_count = is_limited ? 1 : kMaxSpareRequestCount;
  const std::size_t count = std::min(relays.size(), max_count - std::min(spare_count, max_count));
  if (count < relays.size())
    std::ranges::rotate(relays, relays.begin() + spare_rotation_++ % relays.size());
  relays.resize(count);
  spare_count += count;
  return relays;
}

void FanOutSender::route_batch(const Batch& batch, TimePoint now) {
  const ServerId relay = select_relay(batch, now);
  const auto get_hop_delay = [relay](const Destination& destination) {
    return destination.detour->get_delay(relay, destination.route.server);
  };
  Duration uplink_queue_delay = Duration::max();
  std::optional<Duration> shortest_hop;
  for (const Packet* packet : batch) {
    uplink_queue_delay = std::min(uplink_queue_delay, packet->destination.queue_delay);
    if (const std::optional<Duration> delay = get_hop_delay(packet->destination))
      shortest_hop = std::min(*delay, shortest_hop.value_or(*delay));
  }
  assumed_hop_delay_ = shortest_hop.value_or(assumed_hop_delay_);
  const Relays spare_relays = select_spare_relays(batch, relay, now);
  std::size_t late_count = 0;
  std::map<ServerId, Batch> batches;
  for (Packet* packet : batch) {
    const Destination& destination = packet->destination;
    const ServerId server = destination.route.server;
    DetourEstimator& detour = *destination.detour;
    const Duration max_delay = std::max(kDetourTolerance, destination.slack - kDetourTolerance);
    const bool is_late = get_hop_delay(destination).value_or(assumed_hop_delay_) > max_delay;
    late_count += is_late && server != relay ? 1 : 0;
    const bool takes_hop =
        server != relay && !is_late &&
        detour.get_state(relay, destination.route) != HopState::kFailed &&
        (!doubts_hop(*packet, relay) || std::ranges::count(spare_relays, server) == 0);
    if (takes_hop) detour.record_packet({relay, destination.route, now, uplink_queue_delay});
    if (is_late || detour.get_excess_delay(relay, server) > max_delay) detour.record_slow_hop(now);
    batches[takes_hop ? relay : server].push_back(packet);
  }
  if (batch.size() > 1)
    choices_.at(to_underlying(batch.front()->destination.route.link)).is_distant =
        2 * late_count > batch.size();
  for (const auto& [server, each] : batches) send_batch(each, server);
}

bool FanOutSender::reserve_copies(LinkId link, TimePoint now) {
  if (++loads_.at(to_underlying(link)).recovery_count > kMaxCopiedRecoveryCount)
    mass_recovery_time_ = now;
  return !has_mass_recovery(now);
}

bool FanOutSender::has_mass_recovery(TimePoint now) const {
  return now - mass_recovery_time_ < kMassRecoveryMemory;
}

bool FanOutSender::has_few_listeners(LinkId link) const {
  return choices_.at(to_underlying(link)).entry_count <= kMaxDirectCopyCount;
}

bool FanOutSender::is_suspect_relay(const RelayRoute& route, TimePoint now) const {
  const RelayChoice& choice = choices_.at(to_underlying(route.link));
  return route.server == (now - choice.time <= kMinRelayTrial ? choice.suspect : choice.relay);
}

bool FanOutSender::is_overdue_relay(ServerId server) const {
  const auto entry = relay_answers_.find(server);
  return entry != relay_answers_.end() &&
         entry->second.overdue_send_time > entry->second.answered_send_time;
}

ServerId FanOutSender::reserve_relay(const RelayRoute& route) {
  RelayChoice& choice = choices_.at(to_underlying(route.link));
  if (!choice.relay && route.server != choice.suspect) choice.relay = route.server;
  return choice.relay.value_or(route.server);
}

void FanOutSender::send_probe(const Destination& destination, ServerId relay, ByteView packet) {
  constexpr std::size_t kHeaderSize = get_packet_header_size(PacketSpace::kRealtime);
  DatagramBuffer buffer;
  ByteWriter entry(buffer);
  encode_fan_out_entry({destination.route.server,
                        destination.binding,
                        false,
                        {packet.first(kHeaderSize), {}, packet.subspan(kHeaderSize)}},
                       entry);
  send_request(destination.route.link, relay, {}, entry.get_written());
}

void FanOutSender::send_batch(const Batch& batch, ServerId relay) {
  const GroupCipher& cipher = *batch.front()->cipher;
  const LinkId link = batch.front()->destination.route.link;
  DatagramBuffer body_buffer;
  const ByteView body = encode_body(batch, body_buffer);
  DatagramBuffer entry_buffer;
  ByteWriter entries(entry_buffer);
  const std::size_t max_size =
      body.size() + kMinEntrySize <= kMinMtuContentSize ? kMinMtuContentSize : kMaxContentSize;
  for (Packet* packet : batch) {
    const std::size_t entry_size = kMaxEntryHeaderSize + packet->trailer.size();
    if (entries.get_size() > 0 && body.size() + entries.get_size() + entry_size > max_size) {
      send_request(link, relay, body, entries.get_written());
      entries = ByteWriter(entry_buffer);
    }
    const PacketProtector::SharedSlot& slot = packet->slot;
    seal_trailer({slot.key, slot.packet_number, cipher.group, cipher.key.epoch}, slot.header, body,
                 packet->trailer);
    encode_fan_out_entry({packet->destination.route.server,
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
