#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <tuple>

#include "crypto/pool_map.h"
#include "relay/hop_link.h"
#include "wire/packet_header.h"

namespace roamlink {

/// The media of one connection from one link of a speaker to this relay.
class RelayFlow {
 public:
  RelayFlow(const LongFlowPacket& packet, FlowId flow_id, const SymmetricKey& key)
      : forwarding_key(key),
        listener(packet.listener),
        sender_serial(packet.sender_serial),
        hop(packet.hop),
        id(flow_id),
        newest_time_(packet.get_wide_time()),
        header_time_(newest_time_) {}

  /// Returns the time of a short packet that has `time`.
  [[nodiscard]] WideHopTime widen_time(HopTime time) const {
    return widen_hop_time(time, newest_time_);
  }
  /// Returns whether a packet of `send_time` is older than reordering explains.
  [[nodiscard]] bool is_replayed(WideHopTime send_time) const;
  /// Takes the connection, the options and the handover of `packet`, unless a later long packet has
  /// overtaken it. `header` is that of the packet inside.
  void apply_header(const LongFlowPacket& packet, const std::optional<PacketHeader>& header,
                    TimePoint now);
  /// Records an authentic packet. Returns the report's fields that describe the speaker's uplink.
  FlowReport record_packet(WideHopTime send_time, TimePoint now);
  /// Returns whether the speaker must hear of a queue, on its uplink or at the listener, at once.
  [[nodiscard]] bool needs_report(const std::optional<DownlinkStatus>& status, TimePoint now) const;
  /// Returns the digest of `source` for the first two reports to that address, so that one may be
  /// lost.
  [[nodiscard]] std::optional<AddressDigest> poll_source_digest(const SocketAddress& source);
  void record_report(const FlowReport& report, TimePoint now);

  [[nodiscard]] TimePoint get_packet_time() const { return packet_time_; }
  [[nodiscard]] std::optional<ConnectionId> get_connection() const { return connection_; }
  [[nodiscard]] const FlowOptions& get_options() const { return options_; }
  [[nodiscard]] const HandoverRecord& get_handover() const { return handover_; }

  SymmetricKey forwarding_key;
  DeviceId listener;
  std::uint32_t sender_serial;
  HopId hop;
  FlowId id;

 private:
  /// The difference of an arrival's hop time and its packet's. It includes the clock offset.
  using Transit = std::uint16_t;

  /// Precondition: the flow has had a packet.
  [[nodiscard]] Transit get_least_transit() const;

  FlowOptions options_;
  std::uint8_t packet_count_ = 0;
  std::uint8_t source_report_count_ = 0;  ///< The reports that have had `source_`.
  AddressDigest source_;
  std::optional<ConnectionId> connection_;
  WideHopTime newest_time_;
  WideHopTime header_time_;                         ///< Of the newest long packet.
  std::array<std::optional<Transit>, 2> transits_;  ///< Newest first.
  Transit reported_transit_ = 0;
  float reported_level_ = 1;
  HandoverRecord handover_;
  TimePoint packet_time_ = kDistantPast;
  TimePoint report_time_ = kDistantPast;
};

/// The flows of one thread. `open_flow` and the removals invalidate pointers.
class FlowTable {
 public:
  /// Twice the time for which a speaker uses a flow id after a report.
  static constexpr Duration kLifetime = 2s;
  /// Both links of a dispatcher with the most connections.
  static constexpr std::size_t kMaxFlowCountPerSender = 32'768;
  /// About 100 MB, and far more than a thread can forward.
  static constexpr std::size_t kMaxFlowCount = 400'000;

  /// Returns the flow of an authentic `packet`, or null if a new one would exceed a limit.
  [[nodiscard]] RelayFlow* open_flow(const LongFlowPacket& packet,
                                     const SymmetricKey& forwarding_key, TimePoint now);
  [[nodiscard]] RelayFlow* find_flow(const ShortFlowPacket& packet, TimePoint now);

  void remove_expired(TimePoint now);
  void remove_revoked(const PoolMap& pool_map);
  [[nodiscard]] std::size_t get_flow_count() const { return flows_.size(); }

 private:
  using LongKey = std::tuple<DeviceId, std::uint32_t, HopId>;
  using ShortKey = std::pair<std::uint8_t, FlowId>;

  [[nodiscard]] std::optional<FlowId> allocate_id(std::uint8_t shard);
  template <typename Predicate>
  void remove_flows_if(Predicate predicate);

  absl::flat_hash_map<ShortKey, RelayFlow> flows_;
  absl::flat_hash_map<LongKey, FlowId> ids_;
  absl::flat_hash_map<std::uint32_t, std::size_t> sender_flow_counts_;
  std::uint64_t id_counter_ = 0;
};

}  // namespace roamlink
