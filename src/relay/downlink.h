#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>
#include <span>

#include "relay/binding_table.h"
#include "relay/hop_link.h"
#include "wire/packet_header.h"

namespace roamlink {

enum class DownlinkState : std::uint8_t {
  /// The preferred link has not answered since the talkspurt began, or there is no recent report.
  /// Packets take the two best links.
  kStarting,
  kConfirmed,    ///< Packets take the preferred link, and voice also a standby that takes copies.
  kFailingOver,  ///< The preferred link is overdue or unusable. Packets take the two best links.
};

/// Selects the links of one listener, removes duplicates, and retransmits voice when a link fails.
/// It is the relay's only check of P1. It has no timer: packets,
/// probes and reports drive it.
class Downlink {
 public:
  /// The relay discards a Downlink that has had no input for this long.
  static constexpr Duration kLifetime = 2s;
  /// For the detection of duplicates. A dispatcher with 10,000 calls gets this many in 80 ms.
  static constexpr std::size_t kMaxRecentPacketCount = 4096;
  /// For retransmission.
  static constexpr std::size_t kMaxStoredPacketCount = 64;

  struct Packet {
    ByteView bytes;  ///< Empty in a probe.
    /// Decoded from `bytes`. Absent only in a probe.
    std::optional<PacketHeader> header;
    std::uint32_t sender_serial = 0;
    TrafficClass traffic_class{};
    Delivery delivery;
    TimePoint arrival_time;  ///< At this machine.

    /// Both count a probe as the media that it precedes.
    [[nodiscard]] bool has_media() const { return !header || header->has_media; }
    [[nodiscard]] bool is_realtime() const {
      return header ? header->space == PacketSpace::kRealtime
                    : traffic_class != TrafficClass::kFile;
    }
  };

  class Output {
   public:
    /// The packet must not leave after `expiry_time`.
    virtual void send_packet(const Binding& binding, const Packet& packet,
                             const HopTrailer& trailer, TimePoint expiry_time) = 0;
    virtual void request_proof(const Binding& binding, TimePoint now) = 0;

   protected:
    ~Output() = default;
  };

  struct Context {
    /// The listener's bindings, in any order. Methods reorder them.
    std::span<Binding*> bindings;
    Output& output;
    RelayStats& stats;
    TimePoint now;
  };

  /// Returns false if no link can take `packet`, so that it must be held.
  bool forward_packet(const Packet& packet, const Context& context);
  /// Requests the proofs that media in place of `probe` would need.
  void handle_probe(const Packet& probe, const Context& context);
  /// Applies a `report` that the HopLink of `binding` has accepted.
  void handle_report(const LinkReport& report, const Binding& binding, const Context& context);
  /// Sets `listener`, `is_undeliverable` and `unanswered` in the report for `packet`.
  void describe_links(const Packet& packet, const Context& context, FlowReport& report) const;

  /// Returns what the listener has recently reported.
  [[nodiscard]] std::optional<DownlinkStatus> get_status(TimePoint now) const;
  [[nodiscard]] bool is_expired(TimePoint now) const { return now - input_time_ > kLifetime; }

 private:
  using Links = absl::InlinedVector<Binding*, 4>;

  struct Selection {
    Links selected;  ///< These would take the packet if P1 allowed it.
    Binding* idle_standby = nullptr;
  };

  /// The sender's serial and the end of the packet, which is its tag and cannot be predicted.
  using PacketKey = std::pair<std::uint32_t, std::uint64_t>;

  struct RecentPacket {
    PacketKey key;
    TimePoint send_time;
  };

  struct StoredPacket {
    RecentPacket identity;
    Packet packet;  ///< Its view is not valid.
    Bytes bytes;
  };

  /// Returns whether there is no recent report, or `binding` has not answered this talkspurt.
  [[nodiscard]] bool is_unconfirmed(const Binding& binding, TimePoint now) const;
  [[nodiscard]] DownlinkState get_state(const Binding& preferred, const Packet& packet,
                                        TimePoint now) const;
  [[nodiscard]] Selection select_links(const Packet& packet, const Context& context) const;
  /// Sends `original` on the selected links that are not in `sent_links`, and adds them there.
  /// Returns whether P1 allows any selected link.
  bool send_packet(const Packet& original, LinkMask& sent_links, const Context& context) const;
  bool forward_voice(Packet packet, const Context& context);
  /// Removes the packets that are too old, or that leave no room for another.
  void remove_old_packets(TimePoint now);
  [[nodiscard]] Duration estimate_interval(std::uint32_t sender_serial, TimePoint now) const;
  void retransmit_voice(const Binding& failed_binding, const Context& context);

  DownlinkStatus status_;
  TimePoint report_time_ = kDistantPast;
  TimePoint input_time_ = kDistantPast;
  /// The listener expects voice until then, and reports its absence.
  TimePoint announced_time_ = kDistantPast;
  /// When voice last began unannounced. The listener cannot know that such a packet is missing.
  TimePoint start_time_ = kDistantPast;
  /// The links on which each of `recent_packets_` has been sent.
  absl::flat_hash_map<PacketKey, LinkMask> sent_links_;
  std::deque<RecentPacket> recent_packets_;  ///< Forwarded voice, oldest first.
  std::deque<StoredPacket> stored_packets_;  ///< The newest of `recent_packets_`.
};

}  // namespace roamlink
