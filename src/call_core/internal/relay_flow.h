#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time_util.h"
#include "wire/hop_messages.h"

namespace roamlink::call_core {

/// The primary relayed path requests reports at this interval, unless its link is congested.
inline constexpr Duration kPrimaryRequestInterval = 40ms;
/// The longest interval between two requests for a report or feedback on a path in use.
inline constexpr Duration kMaxRequestInterval = 160ms;

/// Frames are submitted with some jitter, which must not postpone a request by a whole frame.
[[nodiscard]] constexpr bool is_request_due(Duration interval, Duration elapsed) {
  return elapsed >= interval - kPrimaryRequestInterval / 8;
}

/// The speaker's end of a flow: the packets of one connection from one link to one relay.
class RelayFlow {
 public:
  /// A relay forgets a flow after this long without a packet.
  static constexpr Duration kLifetime = 2s;

  struct Packet {
    FlowOptions options;
    bool is_complete = false;  ///< It has a handover, or needed none.
    bool has_media = false;
    bool requests_report = false;
    std::optional<ServerId> fan_out_relay;  ///< The relay that got it in a fan-out request.
  };
  /// What a report says of the packets up to its echo.
  struct Answer {
    TimePoint send_time;
    std::size_t sent_count = 0;  ///< Since the previous report's echo.
    std::size_t received_count = 0;
    std::optional<ServerId> fan_out_relay;  ///< Of the echoed packet.
    bool has_media = false;                 ///< Likewise.
  };

  explicit RelayFlow(HopId hop) : hop_(hop) {}

  void record_packet(const Packet& packet, TimePoint now);
  /// Returns nothing unless `report` echoes a packet that no report has answered yet.
  std::optional<Answer> handle_report(const FlowReport& report, TimePoint now);

  [[nodiscard]] HopId get_hop() const { return hop_; }
  /// Returns the flow's id if a packet with `options` may have the short form.
  [[nodiscard]] std::optional<FlowId> find_id(const FlowOptions& options, TimePoint now) const;
  /// Returns the time up to which the relay knows the media of other paths.
  [[nodiscard]] TimePoint get_handover_time() const { return handover_time_; }
  /// Returns the send time of the newest answered packet.
  [[nodiscard]] TimePoint get_echo_time() const { return echo_time_; }
  /// Returns whether the relay may forget the flow, and its handover, before a packet of `now`
  /// arrives.
  [[nodiscard]] bool may_be_forgotten(TimePoint now) const;
  /// Returns when the oldest request was sent that no report has followed, or `kNever`.
  [[nodiscard]] TimePoint get_unanswered_time() const { return unanswered_time_; }
  /// Returns the `fan_out_relay` of that request.
  [[nodiscard]] std::optional<ServerId> find_unanswered_fan_out_relay() const;

 private:
  struct LoggedPacket {
    TimePoint send_time;
    Packet packet;
    std::uint32_t number = 0;  ///< Counts from 1.
  };

  HopId hop_;
  std::optional<FlowId> id_;
  FlowOptions answered_options_;  ///< Of the packet whose report had `id_`.
  std::uint8_t reported_count_ = 0;
  std::uint32_t packet_count_ = 0;
  std::uint32_t answered_number_ = 0;
  TimePoint report_time_ = kDistantPast;
  TimePoint echo_time_ = kDistantPast;
  TimePoint handover_time_ = kDistantPast;
  TimePoint unanswered_time_ = kNever;
  std::vector<LoggedPacket> packets_;  ///< Since the last echo, oldest first.
};

}  // namespace roamlink::call_core
