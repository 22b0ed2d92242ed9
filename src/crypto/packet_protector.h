#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <tl/expected.hpp>

#include "base/time_util.h"
#include "crypto/frame_protection.h"
#include "crypto/noise.h"
#include "crypto/replay_window.h"
#include "wire/packet_header.h"

namespace roamlink {

struct OpenedPacket {
  std::uint64_t packet_number = 0;
  ByteView payload;  ///< Points into the packet.
};

enum class OpenError : std::uint8_t {
  kMalformed,        ///< Shorter than a header and a tag.
  kUnauthenticated,  ///< Forged, corrupt, or older than the replay window.
  kReplayed,         ///< Its packet number was already received.
};

/// Encrypts and decrypts the packets of one connection, rejects replays and updates the keys.
///
/// Each direction has a chain of keys, numbered by generation; the key phase bit is the parity.
/// A sender advances when the peer has, or `kKeyUpdateInterval` after it saw the peer reach its
/// generation. It is therefore never more than two generations ahead of what the peer has
/// received, whatever is lost. Packet numbers continue across generations.
class PacketProtector {
 public:
  static constexpr Duration kKeyUpdateInterval = 180s;
  /// Bounds the probability of a forged frame packet by 2^-56 per connection.
  static constexpr std::uint32_t kMaxFrameFailureCount = 1 << 24;

  PacketProtector(const TransportKeys& keys, ConnectionId peer_connection_id,
                  std::uint32_t max_frame_failure_count = kMaxFrameFailureCount);

  /// Returns the number that the next packet sealed in `space` gets. Numbers start at 0.
  [[nodiscard]] std::uint64_t get_next_packet_number(PacketSpace space) const;

  /// Writes the header and the tag around the plaintext, which is in `buffer` at offset
  /// `get_packet_header_size(space)`, encrypts it and returns the packet.
  /// Precondition: `buffer` has room for the header, `payload_size` and `kAeadTagSize`.
  MutableByteView seal_packet(PacketSpace space, bool has_media, MutableByteView buffer,
                              std::size_t payload_size, TimePoint now);

  /// Decrypts `packet`, whose decoded header is `header`, in place. A failure changes neither this
  /// object nor `packet`.
  [[nodiscard]] tl::expected<OpenedPacket, OpenError> open_packet(const PacketHeader& header,
                                                                  MutableByteView packet,
                                                                  TimePoint now);

  /// What a shared packet needs of the connection; see shared_packet_protection.h.
  struct SharedSlot {
    std::array<std::uint8_t, get_packet_header_size(PacketSpace::kRealtime)> header{};
    std::uint64_t packet_number = 0;
    SymmetricKey key{};
  };
  /// Takes the next realtime packet number.
  [[nodiscard]] SharedSlot reserve_shared_packet();
  [[nodiscard]] const SymmetricKey& get_shared_receive_key() const { return shared_receive_key_; }
  /// Records and returns the fresh packet number that fits `header` and for which `authenticate`
  /// returns true.
  [[nodiscard]] tl::expected<std::uint64_t, OpenError> accept_packet_number(
      const PacketHeader& header, absl::FunctionRef<bool(std::uint64_t)> authenticate,
      TimePoint now);

  /// Writes the header of the frame `packet` with the next realtime number, and seals it as
  /// `seal_frames_in_place` does.
  void seal_frames(CallNumber call, MutableByteView packet);
  /// As `open_frames_in_place`, for use within `accept_packet_number`. Tries the current generation
  /// or its two neighbors, as `header.key_phase` says, and advances no key.
  [[nodiscard]] bool open_frames(const PacketHeader& header, std::uint64_t packet_number,
                                 CallNumber call, MutableByteView packet);
  /// Returns whether so many tags were wrong that `open_frames` fails from now on.
  [[nodiscard]] bool refuses_frame_packets() const { return remaining_frame_failure_count_ == 0; }
  /// Returns whether the peer must be told to stop its frame packets. That precedes the refusal by
  /// 2^23 wrong tags, so the next feedback is in time.
  [[nodiscard]] bool announces_frame_refusal() const {
    return remaining_frame_failure_count_ <= kMaxFrameFailureCount / 2;
  }

  [[nodiscard]] std::uint32_t get_send_generation() const { return send_generation_; }

 private:
  struct SpaceState {
    std::uint64_t next_packet_number = 0;
    TimePoint last_open_time = kDistantPast;
    ReplayWindow replay_window;
    /// Lower numbers were overtaken at least `kMaxReorderingTime` ago.
    std::uint64_t min_packet_number = 0;
    /// The window's next expected number at `checkpoint_time`.
    std::uint64_t checkpoint_number = 0;
    TimePoint checkpoint_time = kDistantPast;

    [[nodiscard]] bool is_fresh(std::uint64_t number) const {
      return number >= min_packet_number && replay_window.is_fresh(number);
    }
    void record_number(std::uint64_t number, TimePoint now);
  };
  using TransferSpaces = std::array<SpaceState, kPacketSpaceCount - 1>;
  /// Each entry is derived at its first use. A change of either generation discards all.
  struct FrameKeyCache {
    std::optional<FrameKeys> send_keys;
    std::optional<FrameKeys> previous_receive_keys;
    std::optional<FrameKeys> receive_keys;
    std::optional<FrameKeys> next_receive_keys;
  };

  [[nodiscard]] const SpaceState& get_space(PacketSpace space) const;
  SpaceState& get_or_create_space(PacketSpace space);
  FrameKeyCache& get_frame_keys();
  void advance_send_key();
  /// Tries each generation that `header.key_phase` can denote, and advances to a newer one.
  [[nodiscard]] bool decrypt_packet(const PacketHeader& header, std::uint64_t packet_number,
                                    MutableByteView packet, TimePoint now);

  SymmetricKey send_key_;
  SymmetricKey receive_key_;
  ConnectionId peer_connection_id_;
  std::uint32_t send_generation_ = 0;
  std::uint32_t receive_generation_ = 0;
  TimePoint key_update_time_ = kNever;  ///< `kNever` until the first packet is sealed.
  SpaceState realtime_space_;
  std::unique_ptr<TransferSpaces> transfer_spaces_;  ///< Null until one of them is used.
  SymmetricKey previous_receive_key_{};              ///< Valid if `receive_generation_` > 0.
  SymmetricKey shared_send_key_;
  SymmetricKey shared_receive_key_;
  std::unique_ptr<FrameKeyCache> frame_keys_;  ///< Null until the next frame packet.
  std::uint32_t remaining_frame_failure_count_;
};

}  // namespace roamlink
