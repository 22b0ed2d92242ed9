#pragma once

#include "sim/workload/call_workload.h"

namespace roamlink::sim {

/// One phone's part in its crew's group call. It records each other member as the end of a call,
/// so every checker and metric of calls applies to each listener.
class ChannelWorkload {
 public:
  /// `calls` knows the paths of the arriving datagrams.
  ChannelWorkload(ApplicationContext& context, const CallWorkload& calls);

  void start(RunTime now);
  /// These return false if the action or the event is not about a group call.
  bool run_action(const Action& action, const Instant& now);
  bool handle_event(const Event& event, const Instant& now);

 private:
  /// Returns the index of `name` in `streams_`, or reports a violation.
  [[nodiscard]] std::optional<std::size_t> find_member(std::string_view name, RunTime now) const;
  [[nodiscard]] const Call& get_first_pair() const { return context_.world.calls[channel_]; }
  [[nodiscard]] TalkSchedule& get_schedule() {
    return radio_check_->is_in_radio_check() ? *radio_check_ : *schedule_;
  }
  void open_channel(const Instant& now);
  void join_channel(CallId call, RunTime now);
  void record_closure(std::size_t member, CloseReason reason, RunTime now);
  void leave_channel(CloseReason reason, RunTime now);
  void handle_member(const MemberStatus& member, RunTime now);
  /// Skips the talkspurts of the other members, and the frames that were due long before `now`.
  void schedule_frame(RunTime now);
  void submit_frame(const Instant& now);
  void receive_frames(const Instant& now);

  ApplicationContext& context_;
  const CallWorkload& calls_;
  Index channel_ = kNoIndex;
  std::vector<Index> streams_;               ///< From this phone to each other member.
  std::vector<RunTime> connect_times_;       ///< Indexed like `streams_`.
  std::optional<TalkSchedule> schedule_;     ///< The same at every member.
  std::optional<TalkSchedule> radio_check_;  ///< This phone's, which precedes `schedule_`.
  std::optional<CallId> call_;
};

}  // namespace roamlink::sim
