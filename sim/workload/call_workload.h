#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/workload/application_context.h"
#include "sim/workload/talk_schedule.h"

namespace roamlink::sim {

/// Opens one phone's calls, talks, and checks every frame that it receives. A caller opens a call
/// again after it was closed by anything but its scheduled end.
class CallWorkload {
 public:
  explicit CallWorkload(ApplicationContext& context);

  void start(RunTime now);
  void run_action(const Action& action, const Instant& now);
  /// Notes the path and delay of a voice datagram that is about to be passed to the Endpoint.
  void record_arrival(const Datagram& datagram, RunTime now);
  /// Makes the next voice datagram the first of a new batch.
  void end_arrival_batch() { is_batch_complete_ = true; }
  /// Returns the path of the first voice datagram of `sender` in the last batch, or null.
  [[nodiscard]] const FramePath* find_arrival_path(Index sender) const;

  void handle_event(const IncomingCallEvent& event, const Instant& now);
  void handle_event(const CallConnectedEvent& event, const Instant& now);
  void handle_event(const FrameReadyEvent& event, const Instant& now);
  void handle_event(const CallClosedEvent& event, const Instant& now);
  void handle_event(const TargetBitrateEvent& event, const Instant& now);
  void handle_event(const TalkspurtRefusedEvent& event, const Instant& now);
  void trace_call_event(CallId call, RunTime now, std::string_view text);

 private:
  struct CallEnd {
    Index stream = 0;  ///< The stream that this end sends.
    Index peer = 0;
    std::optional<CallId> call;
    RunTime connect_time = kEndOfTime;
    TalkSchedule schedule;
  };

  [[nodiscard]] CallEnd* find_end(CallId call);
  void attach_call(CallEnd& end, CallId call, RunTime now);
  void mark_connected(CallEnd& end, RunTime now);
  void open_call(CallEnd& end, const Instant& now);
  void close_call(CallEnd& end, const Instant& now);
  void submit_frame(CallEnd& end, const Instant& now);
  void send_frame(const CallEnd& end, const Instant& now);
  void receive_frames(CallEnd& end, const Instant& now);
  void schedule_action(const CallEnd& end, ActionKind kind, RunTime time);

  ApplicationContext& context_;
  std::vector<CallEnd> ends_;  ///< In ascending order of stream.
  absl::flat_hash_map<CallId, Index> end_indexes_;
  std::vector<std::pair<Index, FramePath>> batch_paths_;  ///< With the sender of each.
  bool is_batch_complete_ = false;
};

}  // namespace roamlink::sim
