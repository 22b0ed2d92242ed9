#pragma once

#include <optional>
#include <span>
#include <vector>

#include "call_core/internal/admission.h"
#include "call_core/internal/packet_builder.h"
#include "call_core/internal/scheduling.h"

namespace roamlink::call_core {

/// Applies admission and the plans of scheduling.h to the frames of one connection. Every frame is
/// either passed to the builder, or counted as refused or unsent. Methods are those of Channel.
class FrameSender {
 public:
  FrameSender(const CoreContext& context, const Channel::Sessions& sessions, LinkTable& links,
              PathSet& paths, PacketBuilder& builder);

  [[nodiscard]] bool admit_frame(CallState& call, CallRate::Context context, TimePoint now);
  /// Selects the paths. `peer_margin` is what the peer is expected to subtract from deadlines.
  void update_plan(Duration peer_margin, TimePoint now);
  /// Sends the frames that are due, by the last plan. With `ignores_packing`, no frame waits.
  void send_frames(bool ignores_packing, TimePoint now);
  /// Precondition: `payload` has feedback.
  void handle_feedback(const RealtimePayload& payload, TimePoint now);
  /// Returns the share for which `allocate_bitrate` gives the planned frame size of a stream of 20
  /// to 80 bytes.
  [[nodiscard]] float get_share(TimePoint now) const;
  [[nodiscard]] std::optional<PathSnapshot> find_primary(TimePoint now) const;
  [[nodiscard]] const PathPlan& get_plan() const { return plan_; }
  [[nodiscard]] bool has_late_frames(TimePoint now) const {
    return now - late_time_ < kLateFrameMemory;
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return send_time_; }

 private:
  using FrameList = absl::InlinedVector<const PendingFrame*, 8>;

  /// What a refusal depends on. Any change ends it.
  struct Conditions {
    LinkId link{};
    std::optional<LinkId> remote_link;
    TimePoint move_time;             ///< Of `link`.
    std::uint64_t peer_version = 0;  ///< Of the peer's candidates.
    Duration deadline{};

    friend bool operator==(const Conditions&, const Conditions&) = default;
  };

  /// The state of a call on which this end has submitted a frame.
  struct Stream {
    CallId call{};
    Admission admission;
    PacketHistory history;
    Conditions conditions;  ///< At the last frame.
  };

  [[nodiscard]] Stream& get_stream(CallId call);
  [[nodiscard]] float get_share(const std::optional<PathSnapshot>& primary, TimePoint now) const;
  /// Returns the needs of the most demanding call.
  [[nodiscard]] StreamNeeds get_connection_needs(TimePoint now) const;
  [[nodiscard]] StreamNeeds get_call_needs(const CallState& call, std::size_t frame_size,
                                           TimePoint now) const;
  /// Of the primary and its copies.
  [[nodiscard]] Duration get_least_base_delay(TimePoint now) const;
  void handle_new_primary(std::optional<PathId> previous, TimePoint now);
  /// Returns a direct `primary` with the delay of its copy, which packing must not make late: a
  /// radio that holds packets looks like a queue, and then only the copy arrives in time.
  [[nodiscard]] PathSnapshot include_copy_delay(PathSnapshot primary, TimePoint now) const;
  void send_call_frames(CallState& call, const PathSnapshot& primary, bool ignores_packing,
                        TimePoint now);
  /// Sends `frames` after `repeated_count` of the sent frames before them, if there are that many.
  void send_packet(CallState& call, std::span<const PendingFrame* const> frames,
                   std::size_t repeated_count, Duration next_interval, TimePoint now);
  /// Raises a DeadlineUnreachableEvent once the working `primary` has been too slow for long.
  void check_deadline(CallState& call, const PendingFrame& frame, const PathSnapshot& primary);

  const Tuning& tuning_;
  Channel::Sessions sessions_;
  LinkTable& links_;
  PathSet& paths_;
  PacketBuilder& builder_;
  std::vector<Stream> streams_;
  PathPlan plan_;
  TimePoint send_time_ = kNever;         ///< Of the next incomplete packet.
  TimePoint move_time_ = kDistantPast;   ///< See `StreamNeeds::has_moved`.
  TimePoint queue_time_ = kDistantPast;  ///< See `StreamNeeds::has_met_queue`.
  TimePoint failover_end_time_ = kDistantPast;
  Duration expected_margin_{};
  Duration reported_margin_{};
  std::optional<Duration> reported_slack_;
  std::optional<Duration> previous_slack_;  ///< Of the report before that.
  Duration reported_base_delay_{};          ///< The least of the plan when that was reported.
  TimePoint late_time_ = kDistantPast;      ///< See `StreamNeeds::has_late_frames`.
};

}  // namespace roamlink::call_core
