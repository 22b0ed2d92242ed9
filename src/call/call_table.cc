#include "call/call_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"

namespace roamlink {
namespace {

// Longer than any call stays connecting.
constexpr Duration kClosureMemory = 60s;
constexpr std::size_t kMaxClosureCount = 4 * kMaxCallsPerPeer;
// A list that has waited longer in a socket opens no call. A caller that still waits repeats it.
constexpr Duration kMaxOfferWait = 1s;
// Includes the delay of a path.
constexpr Duration kMaxOfferAge = kMaxOfferWait + 500ms;
// A call is in use for this long after a frame.
constexpr Duration kMaxTalkPause = 10s;
// Own, incoming and closing calls.
constexpr std::size_t kMaxStoredCallCount = 4 * kMaxCallsPerPeer;
// The peer's echo of an older change counts as a concurrent change.
constexpr std::size_t kMaxOwnDeadlineCount = 64;
// A request has an even revision, whose bit 1 identifies its end. Its merge has the next revision.
constexpr std::uint32_t kMergeBit = 1;
constexpr std::uint32_t kOddEndBit = 2;
constexpr std::uint32_t kFirstRevision = 4;

void apply_deadline(CallState& call, Duration deadline) {
  const Duration previous = std::exchange(call.entry.options.deadline, deadline);
  if (deadline < previous) call.reorder_buffer.shorten_deadline(previous - deadline);
}

void adopt_peer_deadline(CallState& call) {
  call.entry.revision = call.peer_revision;
  call.has_unacknowledged_deadline = false;
  apply_deadline(call, call.peer_deadline);
}

/// A group's call has the shorter deadline of its ends until its `PairDeadline` sets one.
bool merge_initial_deadline(CallState& call, Duration deadline) {
  if (call.entry.revision > 0 || deadline >= call.entry.options.deadline) return false;
  apply_deadline(call, deadline);
  return true;
}

/// Keeps `call` open while its last frames may be in flight or waiting for the application.
void schedule_peer_close(CallState& call, CloseReason reason, TimePoint now) {
  if (call.is_closing()) return;
  // A group's frames may cross two relays, so the hang-up can overtake even the first of them.
  const bool may_overtake = call.member && call.member->peer_keys.front();
  const TimePoint frame_time = may_overtake ? now : call.receive_cadence.get_frame_time();
  call.close_time = std::max(now, frame_time + call.entry.options.deadline);
  call.close_reason = reason;
}

/// Returns why the peer has closed the call `number`, which `list` omits.
CloseReason get_close_reason(const CallList& list, CallNumber number) {
  if (std::ranges::count(list.declined_numbers, number) > 0) return CloseReason::kDeclined;
  return std::ranges::count(list.unsupported_numbers, number) > 0 ? CloseReason::kUnsupportedFormat
                                                                  : CloseReason::kPeerClose;
}

}  // namespace

CallTable::CallTable(std::uint32_t table_serial, const std::string& peer_name,
                     bool opens_even_numbers, EventQueue& events, RandomSource& random,
                     const InputClock& input_clock)
    : peer_name_(peer_name),
      events_(events),
      random_(random),
      input_clock_(input_clock),
      last_call_id_(std::uint64_t{table_serial} << 32),
      opens_even_numbers_(opens_even_numbers) {}

bool CallTable::prefers_fan_out(TimePoint now) const {
  std::optional<TimePoint> group_time;
  std::optional<TimePoint> private_time;
  for (const CallState& call : get_calls()) {
    const TimePoint send_time = call.send_cadence.get_frame_time();
    if (!call.member) {
      private_time = std::max(
          {private_time.value_or(send_time), send_time, call.receive_cadence.get_frame_time()});
    } else if (call.member->prefers_fan_out) {
      group_time = std::max(group_time.value_or(send_time), send_time);
    }
  }
  const auto is_in_use = [now](TimePoint time) { return now - time < kMaxTalkPause; };
  return group_time && (!private_time || (is_in_use(*group_time) && !is_in_use(*private_time)));
}

CallState* CallTable::find_call(CallId id) const {
  for (CallState& call : get_calls()) {
    if (call.id == id) return &call;
  }
  return nullptr;
}

CallState* CallTable::find_call(CallNumber number) const {
  for (CallState& call : get_calls()) {
    if (call.entry.number == number) return &call;
  }
  return nullptr;
}

CallNumber CallTable::allocate_number() {
  const CallNumber number{own_number_limit_ +
                          (is_own_number(CallNumber{own_number_limit_}) ? 0 : 1)};
  own_number_limit_ = to_underlying(number) + 1;
  has_changed_ = true;
  return number;
}

CallState& CallTable::add_call(const CallEntry& entry) {
  CallState& call = *calls_.emplace_back(std::make_unique<CallState>());
  call.id = CallId{++last_call_id_};
  call.entry = entry;
  call.peer_revision = entry.revision;
  if (entry.group) {
    call.entry.group = GroupFields{entry.group->id, entry.group->kind,
                                   entry.group->invitation_number, entry.group->addition_age};
    call.member = std::make_unique<MemberCall>();
  }
  return call;
}

Result<CallId> CallTable::open_call(const CallOptions& options, TimePoint now,
                                    std::optional<GroupFields> group) {
  if (calls_.size() >= kMaxCallsPerPeer) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("{} calls with {} are open, which is the limit; close one first",
                                  calls_.size(), peer_name_));
  }
  CallState& call = add_call({.number = allocate_number(),
                              .options = options,
                              .group = std::move(group),
                              .token = generate_random<CallToken>(random_)});
  call.is_outgoing = true;
  call.close_time = now + kConnectTimeout;
  call.close_reason = CloseReason::kPeerUnreachable;
  return call.id;
}

void CallTable::extend_connect_timeouts(TimePoint time) {
  for (CallState& call : get_calls()) {
    if (call.is_connecting()) call.close_time = std::max(call.close_time, time);
  }
}

void CallTable::extend_member_timeouts(TimePoint time) {
  for (CallState& call : get_calls()) {
    if (call.member && call.is_connecting()) call.close_time = std::max(call.close_time, time);
  }
}

void CallTable::limit_deadline(CallState& call, Duration deadline) {
  has_changed_ |= merge_initial_deadline(call, deadline);
}

bool CallTable::is_peer_revision(std::uint32_t revision) const {
  return revision >= kFirstRevision && ((revision & kOddEndBit) != 0) == opens_even_numbers_;
}

std::uint32_t CallTable::get_next_revision(const CallState& call) const {
  const std::uint32_t highest_revision = std::max(call.entry.revision, call.peer_revision);
  const std::uint32_t revision = std::max((highest_revision | kMergeBit) + 1, kFirstRevision);
  return is_peer_revision(revision) ? revision + kOddEndBit : revision;
}

void CallTable::set_deadline(CallState& call, Duration deadline) {
  call.deadline_request = {deadline, get_next_revision(call), call.peer_revision};
  apply_deadline(call, deadline);
  announce_deadline(call, call.deadline_request.revision, deadline);
}

void CallTable::announce_deadline(CallState& call, std::uint32_t revision, Duration deadline) {
  if (call.own_deadlines.size() == kMaxOwnDeadlineCount)
    call.own_deadlines.erase(call.own_deadlines.begin());
  call.entry.revision = revision;
  call.own_deadlines.emplace_back(revision, deadline);
  call.has_unacknowledged_deadline = true;
  call.infeasible_frame_count = 0;
  has_changed_ = true;
}

void CallTable::handle_acknowledgement(std::uint32_t version) {
  if (has_changed_ || version != own_version_) return;
  for (const std::unique_ptr<CallState>& call : calls_) {
    call->has_unacknowledged_deadline = false;
    if (call->peer_revision > call->entry.revision) adopt_peer_deadline(*call);
  }
}

void CallTable::merge_deadline(CallState& call, std::uint32_t revision, Duration deadline) {
  if (call.entry.group) {
    merge_initial_deadline(call, deadline);
    return;
  }
  if (revision == 0 || (revision == call.peer_revision && deadline == call.peer_deadline)) return;
  call.peer_revision = revision;
  call.peer_deadline = deadline;
  if (call.own_deadlines.empty()) return adopt_peer_deadline(call);
  if (std::ranges::count(call.own_deadlines, std::pair(revision, deadline)) > 0) return;
  DeadlineRequest& request = call.deadline_request;
  const auto [own_revision, own_deadline] = call.own_deadlines.back();
  const Duration shorter_deadline = std::min(request.deadline, deadline);
  if (revision > own_revision) {
    // The peer merges now. It needs the request, since a merge may hold a value that it replaced.
    if (own_revision != request.revision)
      announce_deadline(call, request.revision, request.deadline);
    if (!call.has_unacknowledged_deadline) return adopt_peer_deadline(call);
    return apply_deadline(call, shorter_deadline);
  }
  if (revision <= request.peer_revision) return;
  // The changes are concurrent, so both ends get the shorter deadline.
  if (is_peer_revision(revision)) {
    if ((revision & kMergeBit) != 0 || shorter_deadline == own_deadline) return;
    announce_deadline(call, request.revision | kMergeBit, shorter_deadline);
  } else {
    // The peer increments its revisions by 1, and adopts a deadline only from a higher revision.
    if (revision < own_revision && shorter_deadline == own_deadline) return;
    request.revision = get_next_revision(call);
    announce_deadline(call, request.revision, shorter_deadline);
  }
  apply_deadline(call, shorter_deadline);
}

void CallTable::set_group_fields(CallState& call, GroupFields fields) {
  call.entry.group = std::move(fields);
  has_changed_ = true;
}

void CallTable::handle_group_fields(CallState& call, const GroupFields& fields) {
  MemberCall& member = *call.member;
  member.peer_fields = fields;
  // The next packet may already use the key.
  const std::optional<GroupUpdate> update = decode_group_update(fields.update);
  const std::optional<SenderKey>& known_key = member.peer_keys.front();
  if (update && update->key && (!known_key || known_key->epoch < update->key->epoch)) {
    member.peer_keys = {update->key, known_key};
    member.peer_sequence_offset = update->sequence_offset;
  }
  events_.emplace_back(GroupMemberEvent{call.id});
  GroupFields& own_fields = *call.entry.group;
  if (fields.acknowledged_number != own_fields.update_number || own_fields.update.empty()) return;
  own_fields.update.clear();
  has_changed_ |= is_list_trimmed_;
}

void CallTable::close_call(CallId id, CloseReason reason, bool is_temporary) {
  const CallState* call = find_call(id);
  if (call == nullptr) return;
  const bool is_closed_by_callee = !call->is_outgoing && (reason == CloseReason::kDeclined ||
                                                          reason == CloseReason::kLocalClose);
  if (!call->is_closing() && (is_closed_by_callee || reason == CloseReason::kUnsupportedFormat)) {
    closures_.push_back({call->entry.token, reason, is_temporary, call->entry.number});
  }
  std::erase_if(calls_, [id](const auto& each) { return each->id == id; });
  events_.emplace_back(CallClosedEvent{id, reason});
  has_changed_ = true;
}

void CallTable::decline_call(const CallState& call) { close_call(call.id, CloseReason::kDeclined); }

void CallTable::close_calls(CloseReason reason) {
  while (!calls_.empty()) close_call(calls_.front()->id, reason);
}

void CallTable::restart_table(CloseReason reason, TimePoint now) {
  own_version_ = peer_version_ = own_number_limit_ = peer_number_limit_ = seen_number_limit_ = 0;
  for (std::size_t index = 0; index < calls_.size();) {
    CallState& call = *calls_[index];
    if (call.is_accepted) {
      close_call(call.id, call.is_closing() ? call.close_reason : reason);
    } else {
      call.entry.number = allocate_number();
      ++index;
    }
  }
  for (Closure& closure : closures_) {
    closure.number.reset();
    closure.expiry_time = std::min(closure.expiry_time, now + kClosureMemory);
  }
  if (closures_.size() > kMaxClosureCount)
    closures_.erase(closures_.begin(), closures_.end() - kMaxClosureCount);
}

TimePoint CallTable::handle_peer_close(TimePoint now) {
  TimePoint close_time = now;
  for (CallState& call : get_calls()) {
    if (!call.is_accepted) continue;
    schedule_peer_close(call, CloseReason::kPeerClose, now);
    close_time = std::max(close_time, call.close_time);
  }
  return close_time;
}

bool CallTable::is_new_call(const CallEntry& entry) const {
  return entry.is_offer && !is_own_number(entry.number) && find_call(entry.number) == nullptr &&
         to_underlying(entry.number) >= peer_number_limit_;
}

bool CallTable::has_expiring_offer(TimePoint answer_time, TimePoint now) const {
  return now - answer_time > kMaxOfferAge &&
         std::ranges::any_of(get_calls(), [now](const CallState& call) {
           return call.is_connecting() && !call.is_accepted && call.close_time - now < kMaxOfferAge;
         });
}

void CallTable::handle_offer(const CallEntry& entry) {
  const auto closure = std::ranges::find_if(
      closures_, [&](const Closure& each) { return !each.number && each.token == entry.token; });
  if (closure != closures_.end()) {
    *closure = {entry.token, closure->reason, closure->is_temporary, entry.number};
    return;
  }
  // The caller counted neither the calls that it has closed nor those that this end just opened.
  const std::size_t incoming_count = std::ranges::count_if(
      get_calls(), [](const CallState& call) { return !call.is_outgoing && !call.is_closing(); });
  if (incoming_count >= kMaxCallsPerPeer || calls_.size() >= kMaxStoredCallCount) return;
  CallState& call = add_call(entry);
  call.is_accepted = true;
  events_.emplace_back(
      IncomingCallEvent{call.id, peer_name_, entry.options, entry.group.has_value()});
  if (entry.group) handle_group_fields(call, *entry.group);
}

void CallTable::handle_peer_list(const CallList& list, TimePoint now) {
  if (list.version <= peer_version_) return;
  if (input_clock_.get_wait_time() > kMaxOfferWait &&
      std::ranges::any_of(list.calls,
                          [this](const CallEntry& entry) { return is_new_call(entry); }))
    return;
  peer_version_ = list.version;
  std::erase_if(closures_, [&](const Closure& closure) {
    return closure.number &&
           std::ranges::count(list.calls, *closure.number, &CallEntry::number) == 0;
  });
  for (CallState& call : get_calls()) {
    const auto entry = std::ranges::find(list.calls, call.entry.number, &CallEntry::number);
    const std::uint32_t limit = call.is_outgoing ? list.peer_number_limit : list.own_number_limit;
    if (entry != list.calls.end()) {
      call.is_accepted = true;
      if (call.member && entry->group) handle_group_fields(call, *entry->group);
      merge_deadline(call, entry->revision, entry->options.deadline);
    } else if (to_underlying(call.entry.number) < limit) {
      const CloseReason reason = get_close_reason(list, call.entry.number);
      if (std::ranges::count(list.redial_numbers, call.entry.number) > 0 && call.member &&
          call.is_outgoing) {
        events_.emplace_back(
            GroupMemberEvent{call.id, {.state = MemberState::kDisconnected, .reason = reason}});
      }
      schedule_peer_close(call, reason, now);
    }
  }
  for (const CallEntry& entry : list.calls) {
    if (is_new_call(entry)) handle_offer(entry);
  }
  if (list.peer_number_limit > seen_number_limit_) {
    seen_number_limit_ = list.peer_number_limit;
    has_changed_ |= is_list_trimmed_;
  }
  if (list.own_number_limit > peer_number_limit_) {
    peer_number_limit_ = list.own_number_limit;
    has_changed_ = true;
  }
}

std::optional<CallList> CallTable::poll_changed_list() {
  if (!has_changed_) return std::nullopt;
  has_changed_ = false;
  CallList list{++own_version_, own_number_limit_, peer_number_limit_};
  for (const Closure& closure : closures_) {
    if (!closure.number) continue;
    if (closure.reason == CloseReason::kDeclined) list.declined_numbers.push_back(*closure.number);
    if (closure.reason == CloseReason::kUnsupportedFormat)
      list.unsupported_numbers.push_back(*closure.number);
    if (closure.is_temporary) list.redial_numbers.push_back(*closure.number);
  }
  for (const CallState& call : get_calls()) {
    if (call.is_closing()) continue;
    list.calls.push_back(call.entry);
    list.calls.back().is_offer = !call.is_accepted;
    // This end's change stays in its lists until the peer has seen it.
    if (call.has_unacknowledged_deadline)
      list.calls.back().options.deadline = call.own_deadlines.back().second;
  }
  trim_list(list);
  return list;
}

void CallTable::trim_list(CallList& list) {
  const auto has_update = [](const CallEntry& entry) {
    return entry.group && !entry.group->update.empty();
  };
  const auto is_optional = [&](const CallEntry& entry) {
    return entry.is_offer || has_update(entry);
  };
  is_list_trimmed_ = false;
  // One always stays, so that the exchange progresses.
  while (std::ranges::count_if(list.calls, is_optional) > 1 &&
         encode_call_list(list).size() > kMaxCallListSize) {
    is_list_trimmed_ = true;
    const auto last =
        std::prev(std::ranges::find_if(list.calls.rbegin(), list.calls.rend(), is_optional).base());
    if (last->is_offer) {
      list.own_number_limit = to_underlying(last->number);
      list.calls.erase(last);
    } else {
      last->group->update.clear();
    }
  }
}

bool CallTable::advance(bool has_confirmed_path, bool is_held, TimePoint now) {
  std::erase_if(closures_, [now](const Closure& closure) { return now >= closure.expiry_time; });
  const std::size_t call_count = calls_.size();
  for (std::size_t index = 0; index < calls_.size();) {
    CallState& call = *calls_[index];
    if (call.is_connecting() && call.is_accepted && has_confirmed_path) {
      call.close_time = kNever;
      events_.emplace_back(CallConnectedEvent{call.id});
    }
    if (call.close_time == kNever && call.is_held != is_held) {
      call.is_held = is_held;
      if (is_held) {
        events_.emplace_back(CallHeldEvent{call.id});
      } else {
        events_.emplace_back(CallResumedEvent{call.id});
      }
    }
    if (now >= call.close_time) {
      close_call(call.id, call.close_reason);
    } else {
      ++index;
    }
  }
  return calls_.size() != call_count;
}

TimePoint CallTable::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const CallState& call : get_calls()) timeout = std::min(timeout, call.close_time);
  for (const Closure& closure : closures_) timeout = std::min(timeout, closure.expiry_time);
  return timeout;
}

}  // namespace roamlink
