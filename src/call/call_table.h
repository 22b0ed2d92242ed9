#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "call/cadence.h"
#include "call/call_rate.h"
#include "call/event_queue.h"
#include "call/input_clock.h"
#include "call/member_call.h"
#include "call/reorder_buffer.h"
#include "roamlink/environment.h"
#include "wire/call_list.h"

namespace roamlink {

/// How long a new call may wait for its peer.
inline constexpr Duration kConnectTimeout = 10s;

/// An application's change of a call's deadline.
struct DeadlineRequest {
  Duration deadline{};
  std::uint32_t revision = 0;
  std::uint32_t peer_revision = 0;  ///< The peer's revision at the time of the change.
};

struct CallState {
  CallId id{};
  CallEntry entry;
  DeadlineRequest deadline_request;  ///< The last one at this end.
  /// The last revisions and deadlines that this end has issued, for requests and for merges.
  std::vector<std::pair<std::uint32_t, Duration>> own_deadlines;
  std::uint32_t peer_revision = 0;  ///< In the peer's newest list.
  Duration peer_deadline{};         ///< Of `peer_revision`.
  bool has_unacknowledged_deadline = false;
  bool is_outgoing = false;
  /// The peer is known to have the call.
  bool is_accepted = false;
  bool is_held = false;
  bool has_frame_event = false;  ///< A FrameReadyEvent is in the queue.
  /// When the call closes and why: until it is connected, and briefly after the peer closed it.
  TimePoint close_time = kNever;
  CloseReason close_reason{};
  CallStats stats;
  std::unique_ptr<MemberCall> member;  ///< Null unless `entry.group` is set.

  Cadence send_cadence;
  std::uint64_t next_sequence = 0;
  /// Consecutive frames that a working path could not have delivered in time.
  std::uint32_t infeasible_frame_count = 0;
  /// Consecutive frames that were sent although the peer's deadline margin makes them late.
  std::uint32_t rejected_frame_count = 0;
  CallRate rate;

  Cadence receive_cadence;
  TimePoint report_time = kDistantPast;  ///< Of the last ReceptionReport.
  ReorderBuffer reorder_buffer{stats};

  [[nodiscard]] bool is_connecting() const {
    return close_time != kNever && close_reason == CloseReason::kPeerUnreachable;
  }
  [[nodiscard]] bool is_closing() const { return close_time != kNever && !is_connecting(); }
};

/// The calls with one peer. Keeps them in step with the peer's CallList and reports their events.
class CallTable {
 public:
  /// The high 32 bits of every CallId are `table_serial`.
  CallTable(std::uint32_t table_serial, const std::string& peer_name, bool opens_even_numbers,
            EventQueue& events, RandomSource& random, const InputClock& input_clock);

  [[nodiscard]] static std::uint32_t get_table_serial(CallId id) {
    return static_cast<std::uint32_t>(to_underlying(id) >> 32);
  }

  [[nodiscard]] auto get_calls() const {
    return calls_ | std::views::transform([](const auto& call) -> CallState& { return *call; });
  }
  [[nodiscard]] const std::string& get_peer_name() const { return peer_name_; }
  [[nodiscard]] bool is_empty() const { return calls_.empty(); }
  /// Returns whether the peer may still offer a call that this end has closed.
  [[nodiscard]] bool has_unacknowledged_closures() const { return !closures_.empty(); }
  /// Returns whether the connection should take a relay, so that a group's frames can be shared. A
  /// call of two keeps it off the pool, unless only the group is in use.
  [[nodiscard]] bool prefers_fan_out(TimePoint now) const;
  [[nodiscard]] CallState* find_call(CallId id) const;
  [[nodiscard]] CallState* find_call(CallNumber number) const;

  /// Precondition: `options` is valid.
  [[nodiscard]] Result<CallId> open_call(const CallOptions& options, TimePoint now,
                                         std::optional<GroupFields> group = {});
  /// Lets the calls that are connecting wait until `time`.
  void extend_connect_timeouts(TimePoint time);
  /// Likewise for the calls of groups only.
  void extend_member_timeouts(TimePoint time);
  /// Returns whether a paused peer that last answered at `answer_time` could accept an offer that
  /// is sent `now` after its call has timed out.
  [[nodiscard]] bool has_expiring_offer(TimePoint answer_time, TimePoint now) const;
  void set_deadline(CallState& call, Duration deadline);
  /// Records that the peer has applied this end's list `version`.
  void handle_acknowledgement(std::uint32_t version);
  /// Shortens the initial deadline of a group's call to `deadline`.
  void limit_deadline(CallState& call, Duration deadline);
  void set_group_fields(CallState& call, GroupFields fields);
  /// `is_temporary` asks the owner of a group to repeat the invitation `id`. There, a
  /// GroupMemberEvent with kDisconnected precedes the CallClosedEvent.
  void close_call(CallId id, CloseReason reason, bool is_temporary = false);
  /// Closes `call` with kDeclined at both ends. Precondition: the peer opened `call`.
  void decline_call(const CallState& call);
  void close_calls(CloseReason reason);
  /// Closes the calls that the peer knew, and numbers the others anew for a new connection.
  void restart_table(CloseReason reason, TimePoint now);

  /// Schedules the end of every call that the peer knew, and returns when the last one ends.
  [[nodiscard]] TimePoint handle_peer_close(TimePoint now);
  /// Applies `list` unless a newer one is known, or its new calls may have timed out meanwhile.
  void handle_peer_list(const CallList& list, TimePoint now);
  [[nodiscard]] std::uint32_t get_peer_version() const { return peer_version_; }
  /// Returns this end's list if it has changed since the last call. Offers and group updates beyond
  /// `kMaxCallListSize` follow in later lists.
  [[nodiscard]] std::optional<CallList> poll_changed_list();

  /// Reports calls as connected, held or resumed, and closes those whose time has come.
  /// Returns whether it closed any.
  bool advance(bool has_confirmed_path, bool is_held, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  /// A call that this end has closed as the callee or for its format, and that the peer may still
  /// have.
  struct Closure {
    CallToken token{};
    CloseReason reason = CloseReason::kLocalClose;
    bool is_temporary = false;
    std::optional<CallNumber> number;  ///< Absent after `restart_table`.
    TimePoint expiry_time = kNever;    ///< Set only without a `number`.
  };

  [[nodiscard]] bool is_new_call(const CallEntry& entry) const;
  void handle_offer(const CallEntry& entry);
  /// Removes offers and group updates from `list` until it fits `kMaxCallListSize`.
  void trim_list(CallList& list);
  CallState& add_call(const CallEntry& entry);
  /// Stores `fields` and their key, and raises a GroupMemberEvent with the id of `call` for its
  /// group.
  void handle_group_fields(CallState& call, const GroupFields& fields);
  /// Applies the `revision` and `deadline` that the peer lists for `call`.
  void merge_deadline(CallState& call, std::uint32_t revision, Duration deadline);
  /// Returns whether `revision` is in the range that the peer uses for its requests and merges.
  [[nodiscard]] bool is_peer_revision(std::uint32_t revision) const;
  /// Returns the revision for this end's next request, above all revisions of `call`.
  [[nodiscard]] std::uint32_t get_next_revision(const CallState& call) const;
  /// Lists `revision` and `deadline` for `call`, at least until the peer acknowledges them.
  void announce_deadline(CallState& call, std::uint32_t revision, Duration deadline);
  [[nodiscard]] CallNumber allocate_number();
  [[nodiscard]] bool is_own_number(CallNumber number) const {
    return (to_underlying(number) % 2 == 0) == opens_even_numbers_;
  }

  const std::string& peer_name_;
  EventQueue& events_;
  RandomSource& random_;
  const InputClock& input_clock_;
  std::vector<std::unique_ptr<CallState>> calls_;
  std::vector<Closure> closures_;  ///< Those with a number are in the peer's newest list.
  std::uint64_t last_call_id_;
  bool opens_even_numbers_;
  bool has_changed_ = false;
  bool is_list_trimmed_ = false;
  std::uint32_t own_version_ = 0;
  std::uint32_t peer_version_ = 0;
  std::uint32_t own_number_limit_ = 0;
  std::uint32_t peer_number_limit_ = 0;
  std::uint32_t seen_number_limit_ = 0;  ///< Above every own number that the peer has seen.
};

}  // namespace roamlink
