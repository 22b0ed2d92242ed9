#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "call/member_call.h"
#include "crypto/packet_protector.h"
#include "crypto/shared_packet_protection.h"
#include "directory/directory_client.h"
#include "path/detour_estimator.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// A member of a group call that has acknowledged `cipher`.
struct Listener {
  const std::shared_ptr<GroupCipher>& cipher;
  /// The group's sequence number of the frame that is number 0 in the listener's call.
  std::uint64_t sequence_offset = 0;
  bool is_recovering = false;
};

/// Collects the packets that the connections of one device send to relays for a group call, and
/// sends those with the same frames as one, which the pool copies.
class FanOutSender {
 public:
  /// The send times of the newest packets that were answered, and whose answer is overdue.
  struct Answers {
    TimePoint answered_send_time = kDistantPast;
    TimePoint overdue_send_time = kDistantPast;
  };
  struct Destination {
    RelayRoute route;
    BindingId binding{};
    bool needs_recent_proof = false;
    std::shared_ptr<DetourEstimator> detour;  ///< Of the listener's connection; not null.
    Duration slack{};        ///< How much longer than on `route` the packet may take.
    Duration queue_delay{};  ///< On `route`.
    bool is_congested = false;
    bool limits_voice = false;
    Answers answers;
  };

  FanOutSender(DeviceId own_id, DirectoryClient& directory, RandomSource& random)
      : own_id_(own_id), directory_(directory), random_(random) {}

  /// Returns whether the fields of `payload` beside its frames fit a trailer.
  [[nodiscard]] static bool can_share(const RealtimePayload& payload);
  /// Takes the next realtime packet number of `protector` for `payload`, and returns it.
  /// Preconditions: `can_share(payload)`, and all its frames belong to the listener's call.
  std::uint64_t add_packet(const Listener& listener, const Destination& destination,
                           const RealtimePayload& payload, PacketProtector& protector);
  /// Sends the packets that were added.
  void flush(TimePoint now);

  /// Returns whether a recovering listener may get the current frame on several paths from `link`.
  [[nodiscard]] bool reserve_copies(LinkId link, TimePoint now);
  /// Returns whether so many listeners recover at once, as when their copying relay has failed,
  /// that the usual copies and checks of each would fill the link.
  [[nodiscard]] bool has_mass_recovery(TimePoint now) const;
  /// Returns whether `link` copies for so few listeners that each may get a direct copy at once.
  [[nodiscard]] bool has_few_listeners(LinkId link) const;
  /// Returns whether the server of `route` was the copying relay when a mass recovery began.
  [[nodiscard]] bool is_suspect_relay(const RelayRoute& route, TimePoint now) const;
  /// Returns whether a listener on `server` has stopped answering, and none has answered since.
  [[nodiscard]] bool is_overdue_relay(ServerId server) const;
  /// Returns the relay that copies on the link of `route`. If there is none, it becomes its server.
  [[nodiscard]] ServerId reserve_relay(const RelayRoute& route);
  /// Sends the sealed `packet`, which has no frames, to `destination` by way of `relay`.
  void send_probe(const Destination& destination, ServerId relay, ByteView packet);

 private:
  struct StoredFrame {
    VoiceFrame frame;  ///< With the group's sequence number, and no payload.
    absl::InlinedVector<std::uint8_t, 120> payload;
  };

  struct Packet {
    std::shared_ptr<GroupCipher> cipher;
    Destination destination;
    AddressFamily family{};  ///< In which the link reaches the listener's relay.
    bool is_recovering = false;
    bool is_sent = false;
    std::uint16_t history_size = 0;  ///< How many frames of its call precede `frames`, saturated.
    std::uint32_t timestamp = 0;
    absl::InlinedVector<StoredFrame, 2> frames;
    PacketProtector::SharedSlot slot;
    absl::InlinedVector<std::uint8_t, kMaxTrailerSize> trailer;
  };

  /// The relay that copies for the listeners that answer.
  struct RelayChoice {
    std::optional<ServerId> relay;
    TimePoint time = kDistantPast;
    std::size_t entry_count = 0;  ///< Of its last request.
    /// The last one with which most listeners stopped answering.
    std::optional<ServerId> suspect;
    bool is_distant = false;  ///< Its hops were too slow for most listeners of the last batch.
  };
  /// What a link has carried for recoveries since the last `flush`.
  struct RecoveryLoad {
    std::size_t recovery_count = 0;
    std::size_t spare_request_count = 0;
  };
  using Relays = absl::InlinedVector<ServerId, 8>;
  using Batch = absl::InlinedVector<Packet*, 8>;

  /// Returns whether the listener of `packet` can take the body of the first packet in `batch`.
  [[nodiscard]] static bool can_join(const Packet& packet, const Batch& batch);
  [[nodiscard]] static ByteView encode_body(const Batch& batch, MutableByteView buffer);
  /// Returns the largest slack of the listeners in `batch` whose relay is `server`, if any.
  [[nodiscard]] static std::optional<Duration> get_best_slack(const Batch& batch, ServerId server);
  [[nodiscard]] ServerId select_relay(const Batch& batch, TimePoint now);
  /// Sends `batch` to one relay, except for the listeners for which the hop from there is too slow
  /// or may have failed.
  void route_batch(const Batch& batch, TimePoint now);
  /// Returns whether the hop from `relay` may be why the listener of `packet` has missed packets.
  [[nodiscard]] static bool doubts_hop(const Packet& packet, ServerId relay);
  /// Returns the relays that get a request of their own although their hop is only in doubt.
  [[nodiscard]] Relays select_spare_relays(const Batch& batch, ServerId relay, TimePoint now);
  void send_batch(const Batch& batch, ServerId relay);
  void send_request(LinkId link, ServerId relay, ByteView body, ByteView entries);

  DeviceId own_id_;
  DirectoryClient& directory_;
  RandomSource& random_;
  std::vector<Packet> packets_;
  std::array<RelayChoice, kMaxLinkCount> choices_{};  ///< By link.
  /// For a hop that is not measured yet: the shortest of the last batch that had a measured one.
  Duration assumed_hop_delay_{};
  std::array<RecoveryLoad, kMaxLinkCount> loads_{};
  std::map<ServerId, Answers> relay_answers_;  ///< Over the listeners of each relay.
  TimePoint mass_recovery_time_ = kDistantPast;
  std::size_t spare_rotation_ = 0;
  std::size_t recovery_count_ = 0;
  std::uint16_t stream_ = 0;
  std::uint32_t sequence_ = 0;
};

}  // namespace roamlink
