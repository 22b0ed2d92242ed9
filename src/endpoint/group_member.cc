#include "endpoint/group_member.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

constexpr Duration kMinRedialDelay = 250ms;
constexpr Duration kMaxRedialDelay = 8s;
constexpr double kMinAudibleRatio = 0.5;

/// Yields the same bytes for every request.
class ConstantRandom final : public RandomSource {
 public:
  explicit ConstantRandom(std::uint64_t value) : value_(value) {}

  void fill_bytes(MutableByteView output) override {
    for (std::size_t index = 0; index < output.size(); ++index)
      output[index] = static_cast<std::uint8_t>(value_ >> (8 * (index % sizeof(value_))));
  }

 private:
  std::uint64_t value_;
};

void add_counts(const CallStats& source, CallStats& total) {
  for (const auto count : {&CallStats::unsent_frame_count, &CallStats::redundant_copy_count,
                           &CallStats::delivered_frame_count, &CallStats::missed_frame_count,
                           &CallStats::late_copy_count, &CallStats::refused_frame_count,
                           &CallStats::peer_on_time_frame_count}) {
    total.*count += source.*count;
  }
}

}  // namespace

void GroupMember::add_stats(CallStats& stats) const {
  const std::optional<OpenCall> open = find_call();
  add_counts(earlier_stats_, stats);
  add_counts(open ? open->call.stats : exchange_.stats, stats);
}

void GroupMember::attach_call(CallId id, std::uint64_t sequence, bool awaits_join) {
  call_id_ = id;
  sequence_base_ = sequence_limit_;
  has_frames_ = true;
  exchange_.awaits_join = awaits_join;
  exchange_.has_had_channel = has_channel();
  const std::optional<OpenCall> open = find_call();
  if (!open) return;
  open->call.member->sequence_offset = sequence;
  apply_deadline();
}

void GroupMember::set_is_retry(bool is_retry) {
  const std::optional<OpenCall> open = find_call();
  if (open && std::exchange(open->call.member->is_retry, is_retry) != is_retry)
    connections_.request_advance(open->connection);
}

void GroupMember::repeat_name(const std::string& name) {
  if (exchange_.sent_names.contains(name)) exchange_.repeated_names.insert(name);
}

void GroupMember::apply_deadline() {
  const std::optional<OpenCall> open = find_call();
  const std::optional<Duration> deadline = deadline_.get_deadline();
  if (!open || !deadline ||
      (open->call.entry.revision > 0 && open->call.entry.options.deadline == *deadline))
    return;
  open->connection.get_calls().set_deadline(open->call, *deadline);
  connections_.request_advance(open->connection);
}

void GroupMember::set_state(MemberState state, std::optional<CloseReason> reason) {
  has_new_status_ |= status_.state != state || status_.reason != reason;
  status_ = {status_.name, state, reason};
}

TimePoint GroupMember::handle_connect_timeout(TimePoint now) {
  const std::optional<OpenCall> open = find_call();
  if (!open || status_.state != MemberState::kConnecting) return kNever;
  const TimePoint timeout = open->call.member->keepalive_timeout.value_or(now);
  if (timeout > now) return timeout;
  // A handshake ends by itself, and with the exact reason.
  if (open->connection.get_channel() != nullptr)
    set_state(MemberState::kDisconnected, CloseReason::kPeerUnreachable);
  return kNever;
}

void GroupMember::detach_call(MemberState state, std::optional<CloseReason> reason) {
  if (const std::optional<OpenCall> open = find_call()) exchange_.stats = open->call.stats;
  if (call_id_) connections_.close_call(*call_id_);
  call_id_.reset();
  add_counts(std::exchange(exchange_, {}).stats, earlier_stats_);
  set_state(state, reason);
}

Duration GroupMember::draw_redial_delay() {
  redial_delay_ = std::clamp(2 * redial_delay_, kMinRedialDelay, kMaxRedialDelay);
  return redial_delay_;
}

std::optional<GroupUpdate> GroupMember::poll_update(TimePoint now) {
  const std::optional<OpenCall> open = find_call();
  if (!open) return std::nullopt;
  const MemberCall& member = *open->call.member;
  GroupFields fields = *open->call.entry.group;
  if (member.peer_fields.update_number != fields.acknowledged_number + 1) return std::nullopt;
  std::optional<GroupUpdate> update = decode_group_update(member.peer_fields.update);
  if (!update) return std::nullopt;
  exchange_.awaits_join = false;
  if (update->session) deadline_.record_peer_session(*update->session, now);
  if (update->deadline_change) deadline_.record_peer_change(*update->deadline_change);
  apply_deadline();
  ++fields.acknowledged_number;
  open->connection.get_calls().set_group_fields(open->call, std::move(fields));
  connections_.request_advance(open->connection);
  return update;
}

bool GroupMember::add_changes(const NameSet& names, GroupUpdate& update) {
  const auto try_add = [&](const std::string& name, bool is_removal) {
    update.changes.push_back({name, is_removal});
    if (estimate_encoded_size(update) <= kMaxGroupUpdateSize) return true;
    update.changes.pop_back();
    return false;
  };
  NameSet& sent = exchange_.sent_names;
  for (auto name = sent.begin(); name != sent.end();) {
    const bool is_removed = !names.contains(*name);
    if (is_removed && !try_add(*name, true)) return false;
    name = is_removed ? sent.erase(name) : std::next(name);
  }
  std::erase_if(exchange_.repeated_names, [&](const std::string& name) {
    return !sent.contains(name) || try_add(name, false);
  });
  return std::ranges::all_of(names, [&](const std::string& name) {
    return name == status_.name || sent.contains(name) ||
           (try_add(name, false) && sent.insert(name).second);
  });
}

void GroupMember::send_update(const std::shared_ptr<GroupCipher>& cipher, const NameSet* names,
                              const MemberSession& session) {
  const std::optional<OpenCall> open = find_call();
  if (!open || open->call.is_closing() || exchange_.awaits_join) return;
  MemberCall& member = *open->call.member;
  GroupFields fields = *open->call.entry.group;
  const bool has_key = exchange_.sent_epoch == cipher->key.epoch;
  if (!has_key) member.cipher = nullptr;
  if (member.peer_fields.acknowledged_number != fields.update_number) return;

  exchange_.awaits_key_acknowledgement = !has_key;
  GroupUpdate update{.sequence_offset = static_cast<std::uint16_t>(member.sequence_offset)};
  // The member takes the age as of its arrival, so one that an outage has delayed is sent again.
  const std::optional<Duration> sent_age = std::exchange(exchange_.sent_age, std::nullopt);
  const bool is_age_stale = sent_age && session.age - *sent_age > exchange_.max_age_delay;
  if (is_age_stale) exchange_.max_age_delay *= 2;
  if (fields.update_number == 0 || is_age_stale) {
    update.session = session;
    exchange_.sent_age = session.age;
  }
  // The change's numbers depend on the member's session, which its first update names.
  if (fields.acknowledged_number > 0 &&
      exchange_.sent_deadline_change != deadline_.get_own_change())
    update.deadline_change = exchange_.sent_deadline_change = deadline_.get_own_change();
  // If every listener got its own packets until it has answered, they would fill the uplink.
  if (exchange_.sent_epoch > 0) member.cipher = cipher;
  if (!has_key) {
    update.key = cipher->key;
    exchange_.sent_epoch = cipher->key.epoch;
  }
  update.completes_list = names != nullptr && add_changes(*names, update);
  const bool is_first_list = update.completes_list && !std::exchange(exchange_.has_sent_list, true);
  if (!update.key && !update.session && !update.deadline_change && update.changes.empty() &&
      !is_first_list)
    return;
  ++fields.update_number;
  fields.update = encode_group_update(update);
  open->connection.get_calls().set_group_fields(open->call, std::move(fields));
  connections_.request_advance(open->connection);
}

bool GroupMember::send_frame(ByteView payload, const FrameOptions& options, std::uint64_t rank_seed,
                             TimePoint now) {
  const std::optional<OpenCall> open = find_call();
  if (!open || open->call.is_closing()) return false;
  CallState& call = open->call;
  if (exchange_.awaits_join) {
    ++call.member->sequence_offset;
    return false;
  }
  // The listener may have missed the key.
  const Channel* channel = open->connection.get_channel();
  if (channel != nullptr && !channel->has_confirmed_path() && exchange_.awaits_key_acknowledgement)
    call.member->cipher = nullptr;
  const std::uint64_t refused_count = call.stats.refused_frame_count;
  ConstantRandom rank_source(rank_seed);
  if (!open->connection.send_frame(call, payload, options, now, &rank_source)) {
    // The queue to this member is full. Its sequence numbers stay in step with the group's.
    ++call.next_sequence;
    ++call.stats.refused_frame_count;
  }
  connections_.request_advance(open->connection);
  exchange_.stats = call.stats;
  exchange_.is_refused = call.stats.refused_frame_count != refused_count;
  return !exchange_.is_refused;
}

std::optional<ReceivedFrame> GroupMember::receive_frame(FramePayload& storage, TimePoint now) {
  const std::optional<OpenCall> open = has_frames_ ? find_call() : std::nullopt;
  if (!open) return std::nullopt;
  std::optional<ReceivedFrame> frame = open->call.reorder_buffer.take_frame(storage, now);
  exchange_.stats = open->call.stats;
  has_frames_ = frame.has_value();
  if (frame) {
    frame->sequence += sequence_base_;
    frame->speaker = status_.name;
    frame->deadline = open->call.entry.options.deadline;
    sequence_limit_ = frame->sequence + 1;
  }
  return frame;
}

bool GroupMember::update_status() {
  const std::optional<OpenCall> open = find_call();
  // A device that has not joined the group sends no update.
  if (open && open->call.entry.group->acknowledged_number > 0 && !open->call.is_connecting()) {
    const MemberState state = open->call.is_held ? MemberState::kHeld : MemberState::kConnected;
    const bool can_hear = state == MemberState::kConnected && !exchange_.is_refused &&
                          exchange_.on_time_ratio >= kMinAudibleRatio;
    has_new_status_ |= std::exchange(status_.state, state) != state;
    has_new_status_ |= std::exchange(status_.can_hear, can_hear) != can_hear;
    status_.reason.reset();
    redial_delay_ = {};
  }
  return std::exchange(has_new_status_, false);
}

}  // namespace roamlink
