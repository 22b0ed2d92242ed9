#include "crypto/packet_protector.h"

#include <cassert>
#include <utility>

namespace roamlink {
namespace {

// A 16-bit packet number is ambiguous after 64,512 consecutive losses. After a silence of this
// length the receiver also tries later ranges; 8 of them cover 36 s at 14,000 packets per second.
constexpr Duration kSilenceBeforeRangeSearch = 1s;
constexpr unsigned kMaxSearchedRangeCount = 8;
// A packet that the network held for half the period of its timestamp would seem new.
constexpr Duration kMaxReorderingTime = 10s;
constexpr std::string_view kSharedKeyLabel = "roamlink shared packet";

SymmetricKey derive_next_key(const SymmetricKey& key) {
  return derive_key(key, "roamlink key update");
}

bool get_key_phase(std::uint32_t generation) { return generation % 2 == 1; }

// Returns the lowest number with the low bits `truncated` that is not older than the window.
std::uint64_t expand_packet_number(std::uint32_t truncated, std::uint64_t range,
                                   const ReplayWindow& window) {
  const std::uint64_t next_expected = window.get_next_expected();
  const std::uint64_t oldest = next_expected - std::min(next_expected, ReplayWindow::kSize);
  return oldest + ((truncated - oldest) & (range - 1));
}

}  // namespace

void PacketProtector::SpaceState::record_number(std::uint64_t number, TimePoint now) {
  replay_window.record_number(number);
  last_open_time = now;
  if (now - checkpoint_time < kMaxReorderingTime) return;
  min_packet_number = std::exchange(checkpoint_number, replay_window.get_next_expected());
  checkpoint_time = now;
}

PacketProtector::PacketProtector(const TransportKeys& keys, ConnectionId peer_connection_id,
                                 std::uint32_t max_frame_failure_count)
    : send_key_(keys.send_key),
      receive_key_(keys.receive_key),
      peer_connection_id_(peer_connection_id),
      shared_send_key_(derive_key(keys.send_key, kSharedKeyLabel)),
      shared_receive_key_(derive_key(keys.receive_key, kSharedKeyLabel)),
      remaining_frame_failure_count_(max_frame_failure_count) {}

std::uint64_t PacketProtector::get_next_packet_number(PacketSpace space) const {
  return get_space(space).next_packet_number;
}

MutableByteView PacketProtector::seal_packet(PacketSpace space, bool has_media,
                                             MutableByteView buffer, std::size_t payload_size,
                                             TimePoint now) {
  assert(buffer.size() >= get_packet_header_size(space) + payload_size + kAeadTagSize);
  if (key_update_time_ == kNever) key_update_time_ = now + kKeyUpdateInterval;
  if (now >= key_update_time_ && send_generation_ == receive_generation_) advance_send_key();

  const std::uint64_t packet_number = get_or_create_space(space).next_packet_number++;
  ByteWriter writer(buffer);
  encode_packet_header({.has_media = has_media,
                        .key_phase = get_key_phase(send_generation_),
                        .space = space,
                        .connection_id = peer_connection_id_,
                        .truncated_packet_number = static_cast<std::uint32_t>(packet_number)},
                       writer);
  const ByteView header = writer.get_written();
  seal_in_place(send_key_, {to_underlying(space), packet_number}, header,
                buffer.subspan(header.size(), payload_size + kAeadTagSize));
  return buffer.first(header.size() + payload_size + kAeadTagSize);
}

tl::expected<OpenedPacket, OpenError> PacketProtector::open_packet(const PacketHeader& header,
                                                                   MutableByteView packet,
                                                                   TimePoint now) {
  const std::size_t header_size = get_packet_header_size(header.space);
  if (packet.size() < header_size + kAeadTagSize) return tl::unexpected(OpenError::kMalformed);
  const auto decrypt = [&](std::uint64_t number) {
    return decrypt_packet(header, number, packet, now);
  };
  return accept_packet_number(header, decrypt, now).map([&](std::uint64_t number) {
    return OpenedPacket{number,
                        packet.subspan(header_size, packet.size() - header_size - kAeadTagSize)};
  });
}

PacketProtector::SharedSlot PacketProtector::reserve_shared_packet() {
  SharedSlot slot{.packet_number = realtime_space_.next_packet_number++, .key = shared_send_key_};
  ByteWriter writer(slot.header);
  encode_packet_header({.has_media = true,
                        .connection_id = peer_connection_id_,
                        .truncated_packet_number = static_cast<std::uint32_t>(slot.packet_number),
                        .is_shared = true},
                       writer);
  return slot;
}

tl::expected<std::uint64_t, OpenError> PacketProtector::accept_packet_number(
    const PacketHeader& header, absl::FunctionRef<bool(std::uint64_t)> authenticate,
    TimePoint now) {
  const SpaceState& space = get_space(header.space);
  const std::uint64_t range = std::uint64_t{1} << (8 * get_packet_number_size(header.space));
  const bool may_have_wrapped = header.space == PacketSpace::kRealtime &&
                                now - space.last_open_time >= kSilenceBeforeRangeSearch;
  const unsigned range_count = may_have_wrapped ? kMaxSearchedRangeCount : 1;
  const std::uint64_t first_number =
      expand_packet_number(header.truncated_packet_number, range, space.replay_window);

  for (unsigned range_index = 0; range_index < range_count; ++range_index) {
    const std::uint64_t number = first_number + range_index * range;
    if (!space.is_fresh(number) || !authenticate(number)) continue;
    get_or_create_space(header.space).record_number(number, now);
    return number;
  }
  return tl::unexpected(space.is_fresh(first_number) ? OpenError::kUnauthenticated
                                                     : OpenError::kReplayed);
}

void PacketProtector::seal_frames(CallNumber call, MutableByteView packet) {
  const std::uint64_t packet_number = realtime_space_.next_packet_number++;
  ByteWriter writer(packet);
  encode_packet_header(
      {.has_media = true,
       .key_phase = get_key_phase(send_generation_),
       .connection_id = peer_connection_id_,
       .truncated_packet_number = static_cast<std::uint32_t>(packet_number),
       .is_frame_packet = true,
       .call_bits = static_cast<std::uint8_t>(to_underlying(call) & kCallBitsMask)},
      writer);
  std::optional<FrameKeys>& keys = get_frame_keys().send_keys;
  if (!keys) keys = derive_frame_keys(send_key_);
  seal_frames_in_place(*keys, packet_number, call, packet);
}

bool PacketProtector::open_frames(const PacketHeader& header, std::uint64_t packet_number,
                                  CallNumber call, MutableByteView packet) {
  const auto try_keys = [&](std::optional<FrameKeys>& keys, const auto& get_generation_key) {
    if (refuses_frame_packets()) return false;
    if (!keys) keys = derive_frame_keys(get_generation_key());
    if (open_frames_in_place(*keys, packet_number, call, packet)) return true;
    --remaining_frame_failure_count_;
    return false;
  };
  FrameKeyCache& cache = get_frame_keys();
  if (header.key_phase == get_key_phase(receive_generation_)) {
    return try_keys(cache.receive_keys, [&] { return receive_key_; });
  }
  return try_keys(cache.next_receive_keys, [&] { return derive_next_key(receive_key_); }) ||
         (receive_generation_ > 0 &&
          try_keys(cache.previous_receive_keys, [&] { return previous_receive_key_; }));
}

const PacketProtector::SpaceState& PacketProtector::get_space(PacketSpace space) const {
  static constexpr SpaceState kUnusedSpace{};
  if (space == PacketSpace::kRealtime) return realtime_space_;
  return transfer_spaces_ ? (*transfer_spaces_)[to_underlying(space) - 1] : kUnusedSpace;
}

PacketProtector::SpaceState& PacketProtector::get_or_create_space(PacketSpace space) {
  if (space == PacketSpace::kRealtime) return realtime_space_;
  if (!transfer_spaces_) transfer_spaces_ = std::make_unique<TransferSpaces>();
  return (*transfer_spaces_)[to_underlying(space) - 1];
}

PacketProtector::FrameKeyCache& PacketProtector::get_frame_keys() {
  if (!frame_keys_) frame_keys_ = std::make_unique<FrameKeyCache>();
  return *frame_keys_;
}

void PacketProtector::advance_send_key() {
  frame_keys_.reset();
  send_key_ = derive_next_key(send_key_);
  ++send_generation_;
}

bool PacketProtector::decrypt_packet(const PacketHeader& header, std::uint64_t packet_number,
                                     MutableByteView packet, TimePoint now) {
  const auto try_key = [&](const SymmetricKey& key) {
    const std::size_t header_size = get_packet_header_size(header.space);
    return open_in_place(key, {to_underlying(header.space), packet_number},
                         packet.first(header_size), packet.subspan(header_size))
        .has_value();
  };

  const bool has_current_phase = header.key_phase == get_key_phase(receive_generation_);
  if (has_current_phase && try_key(receive_key_)) return true;
  if (!has_current_phase && receive_generation_ > 0 && try_key(previous_receive_key_)) return true;

  // The peer is at most one generation ahead of what it has received from this side.
  const std::uint32_t generation = receive_generation_ + (has_current_phase ? 2 : 1);
  if (generation > send_generation_ + 1) return false;
  const SymmetricKey preceding_key =
      has_current_phase ? derive_next_key(receive_key_) : receive_key_;
  const SymmetricKey key = derive_next_key(preceding_key);
  if (!try_key(key)) return false;

  frame_keys_.reset();
  previous_receive_key_ = preceding_key;
  receive_key_ = key;
  receive_generation_ = generation;
  if (send_generation_ < generation) advance_send_key();
  // Restarted even if this side was ahead, so that delayed packets of the previous generation
  // arrive before the next update discards its key.
  key_update_time_ = now + kKeyUpdateInterval;
  return true;
}

}  // namespace roamlink
