#include "daemon/conversation.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "audio/opus_codec.h"
#include "daemon/bridge_socket.h"
#include "platform/control/protocol.h"
#include "platform/driver/endpoint_driver.h"
#include "platform/io/clock.h"
#include "platform/state/file_io.h"

namespace roamlink {
namespace {

constexpr std::string_view kBridgeLabel = "udp-bridge";
constexpr std::string_view kHeldMessage = "No path to {}; holding the call for 30 s";
constexpr std::string_view kResumedMessage = "Call with {} resumed";
constexpr std::string_view kExcludedMemberMessage =
    "Declined member {} of a group call, which no --allow-caller matches; neither hears the other";
/// After the input ends, the call lasts two deadlines and this margin, so that an echo of the last
/// frame still arrives.
constexpr std::chrono::milliseconds kInputEndMargin{200};
/// After the first connection, the input file waits this long for the other peers.
constexpr std::chrono::milliseconds kMaxInputDelay{1000};
/// How long a group call with no connected member waits for one that it invites again.
constexpr std::chrono::seconds kEmptyGroupTimeout{25};
/// A refusal follows the connection within this time, which includes a write to the peer's disk.
constexpr std::chrono::seconds kMaxDeclineDelay{3};
/// A group that names no further member within this time of its invitation has none.
constexpr std::chrono::seconds kMemberListTimeout{5};
/// 20 s of one speaker.
constexpr std::size_t kMaxEarlyFrameCount = 1000;

/// Returns a message with one placeholder for the peer's name.
std::string_view describe_close_reason(CloseReason reason) {
  switch (reason) {
    case CloseReason::kLocalClose:
      return "Call with {} ended";
    case CloseReason::kPeerClose:
      return "{} hung up";
    case CloseReason::kUnknownPeer:
      return "unknown peer '{}': check the name, and run 'roamlink up' on that device once";
    case CloseReason::kPeerUnreachable:
      return "peer '{}' is unreachable: check that it runs 'roamlink up', or run 'roamlink doctor'";
    case CloseReason::kHoldExpired:
      return "lost the call with '{}': no path returned within 30 s; call again";
    case CloseReason::kPeerRestarted:
      return "lost the call with '{}': its Endpoint restarted; call again";
    case CloseReason::kRevoked:
      return "the call with '{}' ended because a certificate was revoked; ask the fleet operator";
    case CloseReason::kUnsupportedVersion:
      return "peer '{}' has no wire version in common with this device: upgrade the older one";
    case CloseReason::kUnsupportedFormat:
      return "peer '{}' ended the call because it cannot use the format of this device's frames";
    case CloseReason::kDeclined:
      return "peer '{}' declined the call: check that it runs 'roamlink up' and that its "
             "--allow-caller includes this device, and read its warnings";
  }
  return "the call with '{}' failed";
}

/// Returns a message with one placeholder for the peer's name.
std::string describe_peer_format(ForeignFormat format) {
  return fmt::format(
      "'{{}}' sends {}, but the built-in audio takes one bare Opus packet per frame: use "
      "--udp-bridge on this device too, or --rtp-bridge on that one",
      describe_format(format));
}

std::string describe_bridge_format(ForeignFormat format) {
  return fmt::format(
      "this --udp-bridge sends {}, which a peer with the built-in audio refuses: use --udp-bridge "
      "at both ends, use --rtp-bridge for Opus RTP, or send one bare Opus packet per datagram",
      describe_format(format));
}

/// Creates the first of `prefix`-1.wav, `prefix`-2.wav and so on that does not exist.
Result<std::string> reserve_recording_path(const std::string& prefix) {
  for (int number = 1;; ++number) {
    const std::string path = fmt::format("{}-{}.wav", prefix, number);
    const Result<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
    if (file || file.error().code != ErrorCode::kAlreadyExists) {
      return file.map([&](const FileDescriptor& /*file*/) { return path; });
    }
  }
}

/// Removes the file of `reserve_recording_path`, for a call that ended before its recording began.
void release_recording_path(const ConversationOptions& options) {
  if (!options.recording_prefix.empty()) {
    std::error_code error;
    std::filesystem::remove(options.media.output_path, error);
  }
}

/// `error` has ended the calls, and `finished` is the result of Media::finish.
std::optional<Json> make_final_event(const ConversationOptions& options, bool has_recording,
                                     const std::optional<Error>& error,
                                     const Result<void>& finished) {
  if (!options.peers.empty()) {
    return error || !finished ? make_error_event(error ? *error : finished.error())
                              : Json{{"event", "conversation_ended"}};
  }
  const std::string& path = options.media.output_path;
  if (error || !has_recording || path.empty()) {
    return std::nullopt;
  }
  return finished
             ? Json{{"event", "call_recorded"}, {"path", path}, {"message", "Recorded " + path}}
             : make_warning_event(finished.error().message);
}

/// Returns the output path and the Media. Blocks.
std::pair<std::string, Result<std::shared_ptr<Media>>> open_conversation_media(
    ConversationOptions options) {
  if (!options.recording_prefix.empty()) {
    const Result<std::string> path = reserve_recording_path(options.recording_prefix);
    if (!path) {
      return {"", tl::unexpected(path.error())};
    }
    options.media.output_path = *path;
  }
  return {options.media.output_path, open_media(options.media)};
}

}  // namespace

Conversation::Conversation(const DaemonContext& context, ConversationOptions options,
                           EventSink emit)
    : context_(context), options_(std::move(options)), emit_(std::move(emit)) {}

Conversation::~Conversation() {
  if (media_) {
    media_->stop();
  }
  // The callee's refusal follows the connection, and must not replace an earlier recording.
  const bool has_recording =
      is_media_started_ && (!is_outgoing() || is_answered_ || !acceptance_times_.empty());
  context_.tasks.start_task([&loop = context_.loop, media = std::move(media_), options = options_,
                             error = error_, emit = emit_, has_recording]() mutable {
    const Result<void> finished = has_recording ? media->finish() : Result<void>();
    media.reset();
    if (std::error_code size_error;
        !has_recording || std::filesystem::file_size(options.media.output_path, size_error) == 0) {
      release_recording_path(options);
    }
    if (const auto event = make_final_event(options, has_recording, error, finished)) {
      loop.post([emit, event] { emit(*event); });
    }
  });
}

void Conversation::load_media(Callback on_loaded) {
  on_loaded_ = on_loaded;
  context_.run_in_background(
      [options = options_] { return open_conversation_media(options); },
      [weak_self = weak_from_this(), &tasks = context_.tasks, options = options_,
       notify_loaded = std::move(on_loaded)](auto result) {
        if (const auto self = weak_self.lock()) {
          self->options_.media.output_path = result.first;
          self->set_media(std::move(result.second));
          notify_loaded();
          return;
        }
        ConversationOptions unused = options;
        unused.media.output_path = result.first;
        tasks.start_task(
            [unused, media = std::move(result.second)] { release_recording_path(unused); });
      });
}

void Conversation::set_media(Result<std::shared_ptr<Media>> media) {
  if (!media) {
    handle_media_error(media.error());
    return;
  }
  media_ = std::move(*media);
  replaces_file_ = media_->replaces_file();
  media_->set_recording_deferred(is_outgoing() && !is_recording_committed_);
  if (is_ending_) {
    return;
  }
  open_calls();
  for (auto& [call, take_time, frame] : std::exchange(early_frames_, {})) {
    frame.age += read_clock() - take_time;
    media_->deliver_frame(call, frame);
  }
  // Files wait for the connection, so that the peer hears the start of the input.
  if (connection_time_ || !uses_files()) {
    start_media();
  }
}

void Conversation::open_calls() {
  options_.call.label = options_.media.udp_bridge.empty() ? kAudioLabel : kBridgeLabel;
  if (!is_outgoing() || std::exchange(has_opened_calls_, true)) {
    return;
  }
  const std::vector<std::string>& peers = options_.peers;
  const bool is_group = peers.size() > 1;
  const Result<CallId> call =
      is_group ? context_.endpoint.open_group_call(peers, options_.call).map(&Call::get_id)
               : context_.endpoint.open_call(peers.front(), options_.call).map(&Call::get_id);
  if (!call) {
    handle_media_error(call.error());
    return;
  }
  Member& member = members_[*call] = {
      .peer = absl::StrJoin(peers, ", "), .is_outgoing = true, .is_group = is_group};
  for (const std::string& peer : std::span(peers).first(is_group ? peers.size() : 0)) {
    member.group_states[peer] = MemberState::kConnecting;
  }
}

void Conversation::start_media() {
  if (media_ && !is_ending_ && !std::exchange(is_media_started_, true)) {
    update_bitrate();
    media_->start(context_.loop, *this, connection_time_.value_or(read_clock()));
  }
  if (!is_media_started_ || is_input_started_ || options_.media.input_path.empty()) {
    return;
  }
  const auto is_connecting = [](const auto& entry) {
    const Member& member = entry.second;
    return member.is_outgoing &&
           (member.is_group ? std::ranges::count(std::views::values(member.group_states),
                                                 MemberState::kConnecting) > 0
                            : !member.is_connected);
  };
  if (std::ranges::none_of(members_, is_connecting)) {
    start_input();
  } else if (!input_timer_) {
    input_timer_.emplace(context_.loop, [this] { start_input(); });
    input_timer_->set_deadline(
        read_clock() +
        std::min<Duration>(kMaxInputDelay, options_.duration.value_or(Duration::max()) / 2));
  }
}

void Conversation::start_input() {
  if (!is_ending_ && !std::exchange(is_input_started_, true)) {
    media_->start_input();
  }
}

void Conversation::add_incoming_call(const IncomingCallEvent& call) {
  members_[call.call] = {.peer = call.peer,
                         .label = call.options.label,
                         .is_connected = true,
                         .is_group = call.is_group};
  if (call.is_group) {
    members_[call.call].group_states[call.peer] = MemberState::kConnected;
    members_[call.call].member_list_deadline = read_clock() + kMemberListTimeout;
  }
  Json event = make_call_event("incoming_call", call.call, "Answered a call from {}");
  event["label"] = call.options.label;
  event["is_group"] = call.is_group;
  event["priority"] = to_string(call.options.priority);
  report_event(event);
  report_bridge_format(call.call, members_[call.call]);
  invite_group_owner(members_[call.call]);
  if (!is_other_group(call.call)) {
    handle_connection();
  }
}

void Conversation::invite_group_owner(const Member& merged) {
  for (auto& [id, own] : members_) {
    if (merged.is_group && own.is_outgoing && own.is_group &&
        context_.endpoint.get_group_call(id).add_member(merged.peer)) {
      own.group_states.try_emplace(merged.peer, MemberState::kConnecting);
    }
  }
}

void Conversation::merge_calls(Conversation& other) {
  for (const auto& [id, member] : other.members_) {
    if (can_merge(member.peer, member.label)) {
      adopt_call(id, member);
    }
  }
  std::erase_if(other.members_, [this](const auto& entry) { return has_call(entry.first); });
}

bool Conversation::can_merge(const std::string& peer, std::string_view label) const {
  return !is_ending_ && options_.media.udp_bridge.empty() && label == kAudioLabel &&
         std::ranges::count(options_.peers, peer) > 0;
}

bool Conversation::can_answer_bridge(const IncomingCallEvent& call) const {
  return !is_ending_ && answers_bridges() && !call.is_group && call.options.label == kBridgeLabel &&
         std::ranges::count(options_.peers, call.peer) > 0;
}

void Conversation::adopt_call(CallId call, const Member& member) {
  members_[call] = member;
  if (!is_other_group(call)) {
    handle_connection();
  }
}

bool Conversation::is_other_group(CallId call) const {
  const Member& member = members_.at(call);
  return is_outgoing() && member.is_group && !member.is_outgoing &&
         has_unlisted_member(call).value_or(false);
}

std::vector<Conversation*> Conversation::list_other_listeners(const Member& member) const {
  std::vector<Conversation*> listeners;
  if (is_outgoing() && !member.is_outgoing) {
    for (const auto& other : *conversations_) {
      if (other.get() != this && other->has_media() &&
          other->can_merge(member.peer, member.label)) {
        listeners.push_back(other.get());
      }
    }
  }
  return listeners;
}

bool Conversation::counts_as_answer(CallId call) const {
  return members_.at(call).is_outgoing || (!replaces_file_ && !is_other_group(call));
}

bool Conversation::is_other_call(CallId call) const {
  return is_other_group(call) ||
         (is_outgoing() && replaces_file_ && !is_recording_committed_ &&
          std::ranges::none_of(std::views::values(members_), &Member::is_outgoing));
}

void Conversation::commit_recording() {
  is_recording_committed_ = true;
  if (media_) {
    media_->set_recording_deferred(false);
  }
}

void Conversation::schedule_acceptance(const std::string& peer) {
  acceptance_times_[peer] = read_clock() + kMaxDeclineDelay;
  update_acceptance_timer();
}

void Conversation::update_acceptance_timer() {
  if (acceptance_times_.empty()) {
    acceptance_timer_.reset();
    return;
  }
  acceptance_timer_.emplace(context_.loop, [this] {
    // Until an answer, each decline restarts the input and the duration (see `reset_connection`),
    // so only `empty_group_deadline_` ends a call whose members keep declining late.
    if (is_answered_ || (!options_.duration && options_.media.input_path.empty())) {
      empty_group_deadline_.reset();
    }
    commit_recording();
  });
  acceptance_timer_->set_deadline(std::ranges::min(std::views::values(acceptance_times_)));
}

void Conversation::release_other_calls() {
  const auto release_call = [this](const auto& entry) {
    const auto& [id, member] = entry;
    if (!is_other_call(id) && (!is_outgoing() || read_clock() >= member.member_list_deadline)) {
      return false;
    }
    if (const std::vector<Conversation*> listeners = list_other_listeners(member);
        !listeners.empty()) {
      listeners.front()->adopt_call(id, member);
    } else if (const auto target = release_target_.lock()) {
      target->adopt_call(id, member);
    } else if (member.is_group) {
      (void)context_.endpoint.get_group_call(id).disconnect();  // A later `up` joins.
    } else {
      (void)context_.endpoint.get_call(id).decline();  // Its audio is discarded.
    }
    return true;
  };
  if (std::erase_if(members_, release_call) > 0) {
    context_.loop.post(on_released_);
  }
}

void Conversation::hang_up() {
  if (!std::exchange(is_ending_, true)) {
    release_other_calls();
  }
  for (const auto& [id, member] : members_) {
    const Call call = context_.endpoint.get_call(id);
    if (error_ && !is_outgoing()) {
      // A hang-up would tell the caller that it was heard.
      (void)(member.is_group ? context_.endpoint.get_group_call(id).decline_for(kMediaRetryInterval)
                             : call.decline());
    } else if (member.is_group && !member.is_outgoing && error_) {
      // The user has not hung up, so the owner's next invitation is answered.
      disconnect_timer_.emplace(context_.loop, [this] { disconnect_groups(); });
      disconnect_timer_->set_deadline(read_clock());
    } else if (member.is_group && !member.is_outgoing) {
      context_.tasks.start_task([call] { call.close(); });  // Leaving a group waits for the disk.
    } else {
      call.close();
    }
  }
}

void Conversation::disconnect_groups() {
  if (is_ending_ && !error_) {
    return;
  }
  for (const auto& [id, member] : members_) {
    if (member.is_group && !member.is_outgoing) {
      (void)context_.endpoint.get_group_call(id).disconnect();  // Fails if the call has ended.
    }
  }
}

void Conversation::schedule_empty_group_close(CallId call) {
  empty_group_timer_.emplace(context_.loop, [this, call] {
    if (has_call(call) && members_.at(call).group_states.empty()) {
      context_.endpoint.get_call(call).close();
    }
  });
  empty_group_deadline_ = empty_group_deadline_.value_or(read_clock() + kEmptyGroupTimeout);
  empty_group_timer_->set_deadline(*empty_group_deadline_);
}

void Conversation::schedule_hang_up(Duration delay) {
  hang_up_timer_.emplace(context_.loop, [this] {
    has_timed_out_ = !is_ending_;
    hang_up();
  });
  hang_up_timer_->set_deadline(read_clock() + delay);
}

void Conversation::handle_connection() {
  if (!connection_time_) {
    connection_time_ = read_clock();
    if (options_.duration) {
      schedule_hang_up(*options_.duration);
    }
  }
  start_media();
}

void Conversation::reset_connection() {
  connection_time_.reset();
  input_timer_.reset();
  hang_up_timer_.reset();
  if (!uses_files() || !std::exchange(is_media_started_, false)) {
    return;
  }
  is_input_started_ = false;
  is_recording_committed_ = false;
  media_->stop();
  context_.tasks.start_task([media = std::move(media_)] {});
  load_media(on_loaded_);
}

void Conversation::handle_event(const FrameReadyEvent& event) {
  const Call call = context_.endpoint.get_call(event.call);
  const bool is_own_call = !is_other_group(event.call);
  const bool is_answer = !is_answered_ && counts_as_answer(event.call);
  const std::vector<Conversation*> listeners = list_other_listeners(members_.at(event.call));
  for (TimePoint take_time = read_clock(); std::optional<Frame> frame = call.receive_frame();
       take_time = read_clock()) {
    // Releasing the Endpoint's lock can deschedule this thread after the deadline was checked.
    if (frame->age + (read_clock() - take_time) > frame->deadline) {
      continue;
    }
    const Member& member = members_.at(event.call);
    if (!member.is_group) {
      frame->speaker = member.peer;
    }
    if ((uses_audio() || !listeners.empty()) && !check_frame_format(event.call, *frame)) {
      continue;
    }
    // The caller sends to this device only on its own call, however many commands call it.
    for (const Conversation* listener : listeners) {
      if (listener->connection_time_) {
        listener->media_->deliver_frame(event.call, *frame);
      }
    }
    if (!is_own_call && !connection_time_) {
      continue;
    }
    if (is_answer) {
      is_answered_ = true;
      empty_group_deadline_.reset();
      commit_recording();
    }
    // The audio mixer removes copies itself, because it can choose among them until their playout.
    // A caller's bridge feeds no other call.
    const bool is_caller_bridge = member.label == kBridgeLabel && frame->speaker == member.peer;
    const bool may_be_copy =
        answers_bridges() ||
        (member.is_group && !options_.media.udp_bridge.empty() && !is_caller_bridge);
    if (may_be_copy && !copy_filter_.admit_frame(event.call, *frame, take_time)) {
      continue;
    }
    if (media_) {
      media_->deliver_frame(event.call, *frame);
    } else if (early_frames_.size() < kMaxEarlyFrameCount) {
      early_frames_.emplace_back(event.call, take_time, *frame);
    }
    if (context_.trace != nullptr) {
      context_.trace->record_frame(frame->speaker, frame->age, frame->deadline, read_clock());
    }
  }
}

bool Conversation::check_frame_format(CallId call, const Frame& frame) {
  Member& member = members_.at(call);
  FrameFormatChecker& checker = member.formats[frame.speaker];
  const bool was_foreign = checker.get_foreign_format().has_value();
  const bool is_playable = checker.check_frame(frame.payload);
  const std::optional<ForeignFormat> format = checker.get_foreign_format();
  if (!format || was_foreign) {
    return is_playable;
  }
  if (member.is_outgoing && member.is_group) {
    (void)context_.endpoint.get_group_call(call).remove_member(frame.speaker);
  } else if (frame.speaker == member.peer) {
    reject_format(call);
  } else {
    handle_media_warning(fmt::format(fmt::runtime(describe_peer_format(*format)), frame.speaker));
  }
  return false;
}

void Conversation::reject_format(CallId call) {
  // Leaving a group waits for the disk.
  context_.tasks.start_task(
      [handle = context_.endpoint.get_call(call)] { (void)handle.reject_format(); });
}

void Conversation::report_bridge_format(CallId call, Member& member) {
  const std::optional<ForeignFormat> format = bridge_format_.get_foreign_format();
  if (format && member.label == kAudioLabel && !std::exchange(member.has_format_warning, true)) {
    handle_media_warning(fmt::format("the call from {} carries Opus, but {}", member.peer,
                                     describe_bridge_format(*format)));
    if (options_.is_receive_only) {
      reject_format(call);
    }
  }
}

void Conversation::handle_event(const CallConnectedEvent& event) {
  members_.at(event.call).is_connected = true;
  if (!members_.at(event.call).is_group) {
    report_event(make_call_event("call_connected", event.call, "Connected to {}"));
    if (members_.at(event.call).is_outgoing) {
      schedule_acceptance(members_.at(event.call).peer);
    }
  }
  handle_connection();
}

void Conversation::handle_event(const CallHeldEvent& event) {
  if (!members_.at(event.call).is_group) {
    report_event(make_call_event("call_held", event.call, kHeldMessage));
  }
}

void Conversation::handle_event(const CallResumedEvent& event) {
  if (!members_.at(event.call).is_group) {
    report_event(make_call_event("call_resumed", event.call, kResumedMessage));
  }
}

void Conversation::handle_event(const DeadlineUnreachableEvent& event) {
  const auto required_ms =
      std::chrono::ceil<std::chrono::milliseconds>(event.required_deadline).count();
  Json record = make_call_event(
      "deadline_unreachable", event.call,
      fmt::format("No path to {{}} is fast enough, so frames are dropped; call with --deadline {}",
                  required_ms));
  record["required_deadline_ms"] = required_ms;
  report_event(record);
}

void Conversation::handle_event(const TargetBitrateEvent& event) {
  update_bitrate();
  Json record = make_call_event("target_bitrate", event.call,
                                fmt::format("Sending to {{}} at {} kbit/s", event.bitrate / 1000));
  record["bits_per_s"] = event.bitrate;
  report_event(record);
}

void Conversation::handle_event(const TalkspurtRefusedEvent& event) {
  report_event(make_call_event("talkspurt_refused", event.call,
                               "{} cannot hear you: the network is full; pause and speak again, or "
                               "call with a higher --priority"));
}

void Conversation::handle_event(const ReceptionReportEvent& event) {
  Json record = make_call_event(
      "reception_report", event.call,
      fmt::format("{{}} receives {:.0f}% of the frames on time", 100 * event.on_time_ratio));
  record["on_time_ratio"] = event.on_time_ratio;
  report_event(record);
}

void Conversation::handle_event(const GroupMemberEvent& event) {
  Member& group = members_.at(event.call);
  const auto& [peer, state, reason, can_hear] = event.member;
  if (reason) {
    copy_filter_.remove_speaker(event.call, peer);
  }
  if (!group.is_outgoing && peer != group.peer) {
    if (state == MemberState::kLeft && reason == CloseReason::kDeclined) {
      group.excluded_peers.insert(peer);
      report_event(make_call_event("call_declined", event.call, kExcludedMemberMessage, peer));
    } else {
      Json record = make_call_event("group_member", event.call,
                                    fmt::format("Member {{}}: {}", to_string(state)), peer);
      record["state"] = to_string(state);
      record["can_hear"] = can_hear;
      report_event(record);
    }
    group.member_list_deadline = {};
    if (reason) {
      group.formats.erase(peer);
    }
    // The members follow the invitation, which has counted as a connection.
    if (!is_ending_ && is_other_group(event.call)) {
      if (connection_time_ && !is_answered_ && !has_connected_peer()) {
        reset_connection();
      }
      hang_up_without_own_call();
    }
    return;
  }
  if (reason) {
    // The group invites a member again after a restart, an outage or a decline by another
    // command's Endpoint, so the call waits for it.
    const auto entry = group.group_states.find(peer);
    const bool is_reported = entry == group.group_states.end();
    if (state == MemberState::kLeft) {
      group.lost_peers.erase(peer);
    } else if (group.is_outgoing && (reason == CloseReason::kDeclined ||
                                     (!is_reported && entry->second != MemberState::kConnecting))) {
      group.lost_peers.insert(peer);
    }
    group.group_states.erase(peer);
    const bool is_empty = group.group_states.empty() && group.lost_peers.empty();
    if (!is_reported) {
      report_closure(event.call, peer, *reason, is_empty && members_.size() == 1);
    }
    if (!is_reported && !is_empty && group.group_states.empty()) {
      schedule_empty_group_close(event.call);
    }
    if (is_empty && !group.is_outgoing) {
      // The user has not hung up, so the owner's next invitation is answered.
      (void)context_.endpoint.get_group_call(event.call).disconnect();
    } else if (is_empty) {
      context_.endpoint.get_call(event.call).close();
    } else if (connection_time_ && is_outgoing() && !is_answered_ && !has_connected_peer()) {
      reset_connection();
    } else if (connection_time_) {
      start_media();
    }
    return;
  }
  if (state == MemberState::kConnecting) {
    return;
  }
  const MemberState previous = std::exchange(group.group_states[peer], state);
  if (previous == MemberState::kConnecting) {
    report_event(make_call_event("call_connected", event.call, "Connected to {}", peer));
    if (group.is_outgoing) {
      schedule_acceptance(peer);
    }
    handle_connection();
  } else if (state != previous) {
    report_event(state == MemberState::kHeld
                     ? make_call_event("call_held", event.call, kHeldMessage, peer)
                     : make_call_event("call_resumed", event.call, kResumedMessage, peer));
  }
}

void Conversation::handle_event(const CallClosedEvent& event) {
  const Member& member = members_.at(event.call);
  const bool is_last = members_.size() == 1;
  // A peer that has not answered by the end of --input or --duration has heard nothing.
  const auto get_reason = [&](bool is_connected) {
    return has_timed_out_ && !is_connected ? CloseReason::kPeerUnreachable : event.reason;
  };
  for (const auto& [peer, state] : member.group_states) {
    report_closure(event.call, peer, get_reason(state != MemberState::kConnecting),
                   is_last && peer == member.group_states.rbegin()->first);
  }
  if (!member.is_group) {
    const bool is_unanswered = event.reason == CloseReason::kPeerClose && !member.is_connected;
    const CloseReason reason =
        is_unanswered ? CloseReason::kDeclined : get_reason(member.is_connected);
    report_closure(event.call, member.peer, reason, is_last);
  }
  members_.erase(event.call);
  copy_filter_.remove_call(event.call);
  if (members_.empty()) {
    bridge_format_ = {};  // Another program may feed the bridge in the next call.
  }
  hang_up_without_own_call();
}

void Conversation::hang_up_without_own_call() {
  if (has_opened_calls_ && !members_.empty() &&
      std::ranges::all_of(members_,
                          [this](const auto& entry) { return is_other_call(entry.first); })) {
    hang_up();
  }
}

void Conversation::report_closure(CallId call, const std::string& peer, CloseReason reason,
                                  bool is_last) {
  const bool is_outgoing_call = members_.at(call).is_outgoing;
  const bool was_connected = !is_outgoing_call || acceptance_times_.erase(peer) > 0;
  update_acceptance_timer();
  const auto checker = members_.at(call).formats.extract(peer);
  const auto peer_format = checker ? checker.mapped().get_foreign_format() : std::nullopt;
  const bool is_refused =
      reason == CloseReason::kDeclined || reason == CloseReason::kUnsupportedFormat;
  if (was_connected && !is_refused && !peer_format && counts_as_answer(call)) {
    is_answered_ = true;
    empty_group_deadline_.reset();
    commit_recording();
  }
  std::string message(describe_close_reason(reason));
  if (peer_format) {
    message = "ended the call: " + describe_peer_format(*peer_format);
  } else if (const auto own_format = bridge_format_.get_foreign_format();
             own_format && is_refused) {
    message += "; " + describe_bridge_format(*own_format);
  }
  Json record = make_call_event("call_closed", call, message, peer);
  record["reason"] = to_string(peer_format ? CloseReason::kUnsupportedFormat : reason);
  record["is_failure"] =
      peer_format || (reason != CloseReason::kLocalClose && reason != CloseReason::kPeerClose);
  record["is_last"] = is_last;
  report_event(record);
}

bool Conversation::has_connected_peer() const {
  const auto is_connected = [](const auto& entry) {
    return entry.second != MemberState::kConnecting;
  };
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const Member& member = entry.second;
    return member.is_group ? !is_other_group(entry.first) &&
                                 std::ranges::any_of(member.group_states, is_connected)
                           : member.is_connected;
  });
}

bool Conversation::has_outgoing_call(const std::string& peer) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    return entry.second.is_outgoing &&
           (entry.second.peer == peer || entry.second.group_states.contains(peer));
  });
}

bool Conversation::sends_to(CallId call, const Member& member) const {
  // The peer's bridge may have only its own call, because its `up` has answered this device's.
  if (is_ending_ || member.is_outgoing || !is_outgoing() || answers_bridges()) {
    return !is_ending_;
  }
  // A merged call only receives while this device has its own call to the same peer.
  if (has_outgoing_call(member.peer)) {
    return false;
  }
  // The owner of a merged group chooses its members, and only the listed peers may hear this
  // device.
  return !member.is_group || !has_unlisted_member(call).value_or(true);
}

Result<bool> Conversation::has_unlisted_member(CallId call) const {
  const auto is_peer = [this](const std::string& name) {
    return std::ranges::count(options_.peers, name) > 0;
  };
  if (!std::ranges::all_of(members_.at(call).excluded_peers, is_peer)) {
    return true;
  }
  const auto is_listed = [&](const MemberStatus& status) {
    return status.state == MemberState::kLeft || is_peer(status.name);
  };
  return context_.endpoint.get_group_call(call).list_members().map(
      [&](const auto& all) { return !std::ranges::all_of(all, is_listed); });
}

void Conversation::update_bitrate() {
  if (!media_ || !options_.media.udp_bridge.empty()) {
    return;
  }
  SharedBitrate bitrate;
  for (const auto& [id, member] : members_) {
    if (sends_to(id, member)) {
      bitrate.add_target(context_.endpoint.get_call(id).get_target_bitrate().value_or(0));
    }
  }
  media_->set_bitrate(bitrate.get_value());
}

void Conversation::send_frame(ByteView payload, FrameOptions options) {
  if (!options_.media.udp_bridge.empty()) {
    (void)bridge_format_.check_frame(payload);
    for (auto& [id, member] : members_) {
      report_bridge_format(id, member);
    }
  }
  if (options_.is_receive_only) {
    if (!members_.empty() && std::has_single_bit(++rejected_frame_count_)) {
      handle_media_warning(
          fmt::format("dropped a datagram at {} ({} so far): no caller hears the bridge without "
                      "--allow-caller",
                      options_.media.rtp_bridge.empty() ? kUdpBridgeOption : kRtpBridgeOption,
                      rejected_frame_count_));
    }
    return;
  }
  // Every call gets the same submit time, also if this thread is descheduled between two.
  const TimePoint submit_time = read_clock() - options.age;
  for (const auto& [id, member] : members_) {
    if (!sends_to(id, member)) {
      continue;
    }
    options.age = read_clock() - submit_time;
    const Result<void> result = context_.endpoint.get_call(id).send_frame(payload, options);
    // It also fails once the call is closed.
    if (!result && result.error().code == ErrorCode::kLimitExceeded &&
        std::has_single_bit(++rejected_frame_count_)) {
      handle_media_warning(fmt::format("dropped a frame for {} ({} so far): {}", member.peer,
                                       rejected_frame_count_, result.error().message));
    }
  }
  update_bitrate();
}

void Conversation::handle_playout_report(const PlayoutReport& report) {
  if (!has_call(report.call)) {
    return;  // The conversation that has the call reports on it.
  }
  EndpointDriver::get_driver(context_.endpoint)
      .get_core()
      .update_core([&](EndpointCore& core, TimePoint /*now*/) {
        core.report_playout(report.call, report.speaker, report.margin, report.late_frame_count);
      });
}

void Conversation::handle_input_end() {
  if (is_outgoing() && !options_.duration) {
    schedule_hang_up(2 * options_.call.deadline + kInputEndMargin);
  }
}

void Conversation::handle_media_warning(const std::string& message) {
  emit_(make_warning_event(message));
}

void Conversation::handle_media_error(const Error& error) {
  error_ = error;
  if (!is_outgoing()) {
    handle_media_warning(error.message);
  }
  hang_up();
}

void Conversation::report_event(const Json& event) const {
  emit_(event);
  if (context_.trace != nullptr) {
    context_.trace->record_event(event.at("message"), read_clock());
  }
}

Json Conversation::make_call_event(std::string_view name, CallId call, std::string_view message,
                                   std::string peer) const {
  if (peer.empty()) {
    peer = members_.at(call).peer;
  }
  return {{"event", name},
          {"peer", peer},
          {"call", call},
          {"message", fmt::format(fmt::runtime(message), peer)}};
}

}  // namespace roamlink
