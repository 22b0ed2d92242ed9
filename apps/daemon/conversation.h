#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "audio/frame_format.h"
#include "daemon/daemon_context.h"
#include "daemon/frame_copy_filter.h"
#include "daemon/media.h"

namespace roamlink {

/// After a media error, the invitations of an answered group call are declined for this long.
inline constexpr std::chrono::seconds kMediaRetryInterval{3};

struct ConversationOptions {
  MediaOptions media;
  /// The peers that this device calls. Empty for answered calls.
  std::vector<std::string> peers;
  /// Of the calls to `peers`. The label follows from `media`.
  CallOptions call;
  /// Counted from the first connection.
  std::optional<Duration> duration;
  /// If set, the output is the first of PREFIX-1.wav, PREFIX-2.wav and so on that does not exist.
  std::string recording_prefix;
  /// Drops the datagrams of the bridge, so that no peer hears it.
  bool is_receive_only = false;
};

class Conversation;
using ConversationList = std::list<std::shared_ptr<Conversation>>;

/// The calls that share one Media: each frame of its source goes to every peer, and every
/// delivered frame goes to its destination. Used on the main loop.
class Conversation final : public std::enable_shared_from_this<Conversation>,
                           private MediaObserver {
 public:
  Conversation(const DaemonContext& context, ConversationOptions options, EventSink emit);
  /// Reports the end once the Media is closed, so that a recording is complete by then.
  ~Conversation() override;
  Conversation(const Conversation&) = delete;
  Conversation& operator=(const Conversation&) = delete;

  /// Opens the Media in the background, then calls `set_media` and `on_loaded`.
  void load_media(Callback on_loaded);
  /// Supplies the result of `open_media`, and calls the peers if it succeeded.
  void set_media(Result<std::shared_ptr<Media>> media);
  void add_incoming_call(const IncomingCallEvent& call);
  /// Takes the calls of `other` for which `can_merge` is true.
  void merge_calls(Conversation& other);
  /// Makes `hang_up` move a merged group with unlisted members to another command or to `target`,
  /// because that is another call than the one that the user ends. `on_released` follows on the
  /// main loop. `conversations` has all of the Endpoint, and must outlive this one.
  void set_release_target(const ConversationList& conversations, std::weak_ptr<Conversation> target,
                          Callback on_released) {
    conversations_ = &conversations;
    release_target_ = std::move(target);
    on_released_ = std::move(on_released);
  }
  /// Closes every call. Their CallClosedEvents follow.
  void hang_up();
  /// Closes the answered group calls so that their owners invite this device again. Does nothing
  /// after a `hang_up` that no error caused.
  void disconnect_groups();

  void handle_event(const FrameReadyEvent& event);
  void handle_event(const CallConnectedEvent& event);
  void handle_event(const CallHeldEvent& event);
  void handle_event(const CallResumedEvent& event);
  void handle_event(const DeadlineUnreachableEvent& event);
  void handle_event(const TargetBitrateEvent& event);
  void handle_event(const TalkspurtRefusedEvent& event);
  void handle_event(const ReceptionReportEvent& event);
  void handle_event(const GroupMemberEvent& event);
  void handle_event(const CallClosedEvent& event);

  [[nodiscard]] bool has_call(CallId call) const { return members_.contains(call); }
  /// Returns true if an incoming call is a peer's side of the same crew call.
  [[nodiscard]] bool can_merge(const std::string& peer, std::string_view label) const;
  /// Returns true if `call` is a call of two from the bridge of a peer that this bridge calls, and
  /// no `up` can answer it. This bridge then serves both calls.
  [[nodiscard]] bool can_answer_bridge(const IncomingCallEvent& call) const;
  [[nodiscard]] bool has_media() const { return media_ != nullptr; }
  [[nodiscard]] bool is_ending() const { return is_ending_; }
  [[nodiscard]] bool is_finished() const {
    return members_.empty() && (media_ || is_ending_ || !is_outgoing());
  }

 private:
  struct Member {
    std::string peer;
    std::string label;
    bool is_outgoing = false;
    bool is_connected = false;
    bool is_group = false;
    /// Of a group call: the devices whose `call_closed` is still to come, with their last state.
    std::map<std::string, MemberState> group_states;
    /// Of an outgoing group call: the devices that have answered, and that it invites again.
    std::set<std::string> lost_peers;
    /// Of an answered group call: the members that are not allowed, which `list_members` omits.
    std::set<std::string> excluded_peers;
    /// Of an answered group call: until then, its list of members may still be on its way.
    TimePoint member_list_deadline;
    /// By speaker. Empty unless the frames go to the built-in audio.
    std::map<std::string, FrameFormatChecker> formats;
    bool has_format_warning = false;  ///< See `report_bridge_format`.
  };

  void send_frame(ByteView payload, FrameOptions options) override;
  void handle_playout_report(const PlayoutReport& report) override;
  void handle_input_end() override;
  void handle_media_warning(const std::string& message) override;
  void handle_media_error(const Error& error) override;

  [[nodiscard]] bool is_outgoing() const { return !options_.peers.empty(); }
  [[nodiscard]] bool answers_bridges() const {
    return is_outgoing() && !options_.media.udp_bridge.empty() && release_target_.expired();
  }
  [[nodiscard]] bool uses_files() const {
    return !options_.media.input_path.empty() || !options_.media.output_path.empty();
  }
  [[nodiscard]] bool uses_audio() const {
    return uses_files() || !options_.recording_prefix.empty() ||
           !options_.media.rtp_bridge.empty() || !options_.media.microphone.empty() ||
           !options_.media.speaker.empty();
  }
  [[nodiscard]] bool has_connected_peer() const;
  [[nodiscard]] bool has_outgoing_call(const std::string& peer) const;
  [[nodiscard]] bool sends_to(CallId call, const Member& member) const;
  /// Returns whether the group `call` has a member that is not in ConversationOptions::peers.
  [[nodiscard]] Result<bool> has_unlisted_member(CallId call) const;
  /// Returns whether `call` is a merged group with unlisted members, to which this one only
  /// listens.
  [[nodiscard]] bool is_other_group(CallId call) const;
  /// Returns the other commands that would have merged the call `member`.
  [[nodiscard]] std::vector<Conversation*> list_other_listeners(const Member& member) const;
  /// Returns whether the output is written if only `call` succeeds. A merged call replaces no file.
  [[nodiscard]] bool counts_as_answer(CallId call) const;
  /// Returns whether `call` is a merged call that does not keep this conversation open.
  [[nodiscard]] bool is_other_call(CallId call) const;
  /// Lets the Media write its recording.
  void commit_recording();
  /// Commits the recording unless `peer` declines the outgoing call within `kMaxDeclineDelay`.
  void schedule_acceptance(const std::string& peer);
  void update_acceptance_timer();
  void adopt_call(CallId call, const Member& member);
  void release_other_calls();
  /// Hangs up if only calls remain for which `is_other_call` is true.
  void hang_up_without_own_call();
  /// Gives the Media the lowest target bitrate of the calls, because they share one encoder.
  void update_bitrate();
  void open_calls();
  void start_media();
  void start_input();
  /// Returns a peer that has left this device's group and called again to that group.
  void invite_group_owner(const Member& merged);
  /// Closes the group `call` unless a member has returned by then.
  void schedule_empty_group_close(CallId call);
  void schedule_hang_up(Duration delay);
  void handle_connection();
  /// Undoes `handle_connection` and rewinds the files, because a peer's refusal follows its
  /// connection.
  void reset_connection();
  /// Returns whether the built-in audio may decode `frame`. Once the speaker's format is foreign,
  /// warns and ends the call with that speaker.
  [[nodiscard]] bool check_frame_format(CallId call, const Frame& frame);
  void reject_format(CallId call);
  /// Warns once per answered call that expects Opus if the bridge sends another format. A
  /// bridge that only receives also declines the call, because the caller cannot see its format.
  void report_bridge_format(CallId call, Member& member);
  void report_closure(CallId call, const std::string& peer, CloseReason reason, bool is_last);
  void report_event(const Json& event) const;
  /// `message` has one placeholder for the peer's name, which is `peer` unless that is empty.
  [[nodiscard]] Json make_call_event(std::string_view name, CallId call, std::string_view message,
                                     std::string peer = {}) const;

  DaemonContext context_;
  ConversationOptions options_;
  EventSink emit_;
  std::map<CallId, Member> members_;
  std::shared_ptr<Media> media_;
  FrameCopyFilter copy_filter_;
  FrameFormatChecker bridge_format_;  ///< Of the datagrams at LISTEN.
  const ConversationList* conversations_ = nullptr;
  std::weak_ptr<Conversation> release_target_;
  Callback on_released_;
  Callback on_loaded_;
  bool has_opened_calls_ = false;
  bool is_media_started_ = false;
  bool is_input_started_ = false;
  bool replaces_file_ = false;  ///< See Media::replaces_file.
  bool is_recording_committed_ = false;
  bool is_answered_ = false;  ///< Some peer sent a frame, or left without declining.
  std::optional<TimePoint> connection_time_;  ///< Of the first peer.
  /// Received before the Media was open, with the time of that.
  std::vector<std::tuple<CallId, TimePoint, Frame>> early_frames_;
  std::uint64_t rejected_frame_count_ = 0;
  bool has_timed_out_ = false;  ///< The input or the duration has ended.
  bool is_ending_ = false;
  std::optional<Error> error_;
  /// For each connected peer of the outgoing call, the time from which it counts as accepted.
  std::map<std::string, TimePoint> acceptance_times_;
  std::optional<Timer> acceptance_timer_;
  /// Empty unless the outgoing group has lost all members, and none has answered since. In a call
  /// with neither an input file nor a duration, an acceptance counts as an answer.
  std::optional<TimePoint> empty_group_deadline_;
  std::optional<Timer> empty_group_timer_;
  std::optional<Timer> disconnect_timer_;
  std::optional<Timer> input_timer_;
  std::optional<Timer> hang_up_timer_;
};

}  // namespace roamlink
