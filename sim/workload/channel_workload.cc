#include "sim/workload/channel_workload.h"

#include "base/overloaded.h"
#include "crypto/random_sources.h"
#include "sim/workload/frame_checker.h"
#include "sim/workload/voice_source.h"

namespace roamlink::sim {

ChannelWorkload::ChannelWorkload(ApplicationContext& context, const CallWorkload& calls)
    : context_(context), calls_(calls) {
  for (const Index index : context.get_phone().calls) {
    const Call& call = context.world.calls[index];
    if (call.channel == kNoIndex) continue;
    channel_ = call.channel;
    streams_.push_back(2 * index + (call.source == context.phone ? 0 : 1));
  }
  if (channel_ == kNoIndex) return;
  radio_check_.emplace(context.world, streams_.front());
  schedule_.emplace(context.world, 2 * channel_);
  while (schedule_->is_in_radio_check()) schedule_->advance_frame();
}

void ChannelWorkload::start(RunTime now) {
  if (channel_ == kNoIndex) return;
  call_.reset();
  connect_times_.assign(streams_.size(), kEndOfTime);
  if (get_first_pair().source == context_.phone)
    context_.actions.push({get_first_pair().start, ActionKind::kOpenChannel});
  schedule_frame(now);
}

bool ChannelWorkload::run_action(const Action& action, const Instant& now) {
  switch (action.kind) {
    case ActionKind::kOpenChannel:
      open_channel(now);
      return true;
    case ActionKind::kSubmitChannelFrame:
      submit_frame(now);
      return true;
    case ActionKind::kResumeChannelReading:
      receive_frames(now);
      return true;
    default:
      return false;
  }
}

bool ChannelWorkload::handle_event(const Event& event, const Instant& now) {
  if (const auto* incoming = std::get_if<IncomingCallEvent>(&event)) {
    if (!incoming->is_group) return false;
    if (!find_member(incoming->peer, now.time)) return true;
    // The owner has restarted.
    if (call_) context_.endpoint->close_call(*call_, now.local);
    leave_channel(CloseReason::kPeerRestarted, now.time);
    join_channel(incoming->call, now.time);
    return true;
  }
  const Overloaded handle_own_event{
      [&](const FrameReadyEvent&) { receive_frames(now); },
      [&](const GroupMemberEvent& changed) { handle_member(changed.member, now.time); },
      [&](const CallClosedEvent& closed) { leave_channel(closed.reason, now.time); },
      [&](const TalkspurtRefusedEvent&) {
        for (const Index stream : streams_)
          context_.record.call_ends[stream].refusal_times.push_back(now.time);
      },
      [](const auto& /*other*/) {}};
  return std::visit(
      [&](const auto& specific) {
        if constexpr (requires { specific.call; }) {
          if (specific.call != call_) return false;
          handle_own_event(specific);
          return true;
        }
        return false;
      },
      event);
}

std::optional<std::size_t> ChannelWorkload::find_member(std::string_view name, RunTime now) const {
  const World& world = context_.world;
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (world.phones[world.get_receiver(streams_[index])].name == name) return index;
  }
  context_.add_violation(Check::kWrongReceiver, now, kNoIndex,
                         fmt::format("{} is not a member of this phone's group call", name));
  return std::nullopt;
}

void ChannelWorkload::open_channel(const Instant& now) {
  const World& world = context_.world;
  std::vector<std::string> names;
  names.reserve(streams_.size());
  for (const Index stream : streams_)
    names.push_back(world.phones[world.get_receiver(stream)].name);
  context_.endpoint->open_group_call(names, make_call_options(world, channel_), now.local)
      .map([&](CallId call) { join_channel(call, now.time); });
}

void ChannelWorkload::join_channel(CallId call, RunTime now) {
  call_ = call;
  for (const Index stream : streams_) {
    RunTime& first_open_time = context_.record.call_ends[stream].first_open_time;
    first_open_time = std::min(first_open_time, now);
  }
}

void ChannelWorkload::record_closure(std::size_t member, CloseReason reason, RunTime now) {
  const RunTime connect_time = std::exchange(connect_times_[member], kEndOfTime);
  if (connect_time != kEndOfTime)
    context_.record.call_ends[streams_[member]].closures.push_back({now, reason, connect_time});
}

void ChannelWorkload::leave_channel(CloseReason reason, RunTime now) {
  for (std::size_t member = 0; member < streams_.size(); ++member)
    record_closure(member, reason, now);
  call_.reset();
}

void ChannelWorkload::handle_member(const MemberStatus& member, RunTime now) {
  const std::optional<std::size_t> index = find_member(member.name, now);
  if (!index) return;
  context_.add_trace(context_.world.get_receiver(streams_[*index]), now, "member {}",
                     to_string(member.state));
  if (member.reason) return record_closure(*index, *member.reason, now);
  if (member.state != MemberState::kConnected || connect_times_[*index] != kEndOfTime) return;
  connect_times_[*index] = now;
  context_.record.call_ends[streams_[*index]].connect_times.push_back(now);
}

void ChannelWorkload::schedule_frame(RunTime now) {
  const std::uint64_t seed = derive_seed(context_.world.seed, SeedPurpose::kTalk, 2 * channel_ + 1);
  for (; get_schedule().get_frame_time() < context_.world.scenario.duration;
       get_schedule().advance_frame()) {
    const std::uint64_t turn = mix_bits(seed + get_schedule().get_talkspurt_count());
    const bool is_speaker =
        radio_check_->is_in_radio_check() ||
        context_.get_phone().crew + turn % (streams_.size() + 1) == context_.phone;
    if (is_speaker && get_schedule().get_frame_time() + kFrameInterval > now) {
      context_.actions.push({get_schedule().get_frame_time(), ActionKind::kSubmitChannelFrame});
      return;
    }
  }
}

void ChannelWorkload::submit_frame(const Instant& now) {
  // A frame that was due while the phone was suspended is never captured.
  if (call_ && get_schedule().get_frame_time() + kFrameInterval > now.time)
    submit_stamped_frame(context_, *call_, streams_, get_schedule().is_last_of_talkspurt(), now);
  get_schedule().advance_frame();
  schedule_frame(now.time);
}

void ChannelWorkload::receive_frames(const Instant& now) {
  if (!call_) return;
  if (const std::optional<RunTime> resume_time = find_reader_stall_end(context_, now.time))
    return context_.actions.push({*resume_time, ActionKind::kResumeChannelReading});
  while (const auto frame = context_.endpoint->receive_frame(*call_, now.local)) {
    const std::optional<std::size_t> member = find_member(frame->speaker, now.time);
    if (!member) continue;
    const Index stream = streams_[*member] ^ 1U;
    record_frame(context_, stream, *frame,
                 calls_.find_arrival_path(context_.world.get_sender(stream)), now.time);
  }
}

}  // namespace roamlink::sim
