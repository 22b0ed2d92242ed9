#include "voice/call_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace roamlink {
namespace {

/// Keeps `call` open while its last frames may be in flight or waiting for the application.
void schedule_peer_close(CallState& call, CloseReason reason, TimePoint now) {
  if (call.is_closing()) return;
  const TimePoint frame_time = call.receive_cadence.get_frame_time();
  call.close_time = std::max(now, frame_time + call.entry.options.deadline);
  call.close_reason = reason;
}

}  // namespace

CallTable::CallTable(std::uint32_t table_serial, const std::string& peer_name,
                     bool opens_even_numbers, EventQueue& events)
    : peer_name_(peer_name),
      events_(events),
      last_call_id_(std::uint64_t{table_serial} << 32),
      opens_even_numbers_(opens_even_numbers) {}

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
  if (entry.group) {
    call.entry.group = GroupFields{entry.group->id, entry.group->is_invitation};
    call.member = std::make_unique<MemberCall>(MemberCall{*entry.group});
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
  CallState& call =
      add_call({.number = allocate_number(), .options = options, .group = std::move(group)});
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

void CallTable::set_deadline(CallState& call, Duration deadline) {
  call.entry.options.deadline = deadline;
  ++call.entry.revision;
  call.infeasible_frame_count = 0;
  has_changed_ = true;
}

void CallTable::set_group_fields(CallState& call, GroupFields fields) {
  call.entry.group = std::move(fields);
  has_changed_ = true;
}

void CallTable::handle_group_fields(CallState& call, const GroupFields& fields) {
  call.member->peer_fields = fields;
  events_.emplace_back(GroupMemberEvent{call.id});
  GroupFields& own_fields = *call.entry.group;
  if (fields.acknowledged_number != own_fields.update_number || own_fields.update.empty()) return;
  own_fields.update.clear();
  // The last list may have had no room for the update of another group.
  has_changed_ |= std::ranges::any_of(get_calls(), [](const CallState& other) {
    return other.entry.group && !other.entry.group->update.empty();
  });
}

void CallTable::close_call(CallId id, CloseReason reason) {
  if (std::erase_if(calls_, [id](const auto& call) { return call->id == id; }) == 0) return;
  events_.emplace_back(CallClosedEvent{id, reason});
  has_changed_ = true;
}

void CallTable::decline_call(const CallState& call) {
  if (!call.is_closing()) declined_numbers_.push_back(call.entry.number);
  close_call(call.id, CloseReason::kDeclined);
}

void CallTable::close_calls(CloseReason reason) {
  while (!calls_.empty()) close_call(calls_.front()->id, reason);
}

void CallTable::restart_table(CloseReason reason) {
  own_version_ = peer_version_ = own_number_limit_ = peer_number_limit_ = 0;
  declined_numbers_.clear();
  for (std::size_t index = 0; index < calls_.size();) {
    CallState& call = *calls_[index];
    if (call.is_accepted) {
      close_call(call.id, call.is_closing() ? call.close_reason : reason);
    } else {
      call.entry.number = allocate_number();
      ++index;
    }
  }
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

void CallTable::handle_peer_list(const CallList& list, TimePoint now) {
  if (list.version <= peer_version_) return;
  peer_version_ = list.version;
  std::erase_if(declined_numbers_, [&](CallNumber number) {
    return std::ranges::count(list.calls, number, &CallEntry::number) == 0;
  });
  for (CallState& call : get_calls()) {
    const auto entry = std::ranges::find(list.calls, call.entry.number, &CallEntry::number);
    const std::uint32_t limit = call.is_outgoing ? list.peer_number_limit : list.own_number_limit;
    if (entry != list.calls.end()) {
      call.is_accepted = true;
      if (call.member && entry->group) handle_group_fields(call, *entry->group);
      // Of two concurrent changes, the longer deadline wins at both ends.
      if (std::tie(entry->revision, entry->options.deadline) >
          std::tie(call.entry.revision, call.entry.options.deadline)) {
        call.entry.revision = entry->revision;
        call.entry.options.deadline = entry->options.deadline;
      }
    } else if (to_underlying(call.entry.number) < limit) {
      const bool is_declined = std::ranges::count(list.declined_numbers, call.entry.number) > 0;
      schedule_peer_close(call, is_declined ? CloseReason::kDeclined : CloseReason::kPeerClose,
                          now);
    }
  }
  for (const CallEntry& entry : list.calls) {
    const bool is_new = !is_own_number(entry.number) && find_call(entry.number) == nullptr &&
                        to_underlying(entry.number) >= peer_number_limit_;
    if (!is_new || calls_.size() >= kMaxCallsPerPeer) continue;
    CallState& call = add_call(entry);
    call.is_accepted = true;
    events_.emplace_back(
        IncomingCallEvent{call.id, peer_name_, entry.options, entry.group.has_value()});
  }
  if (list.own_number_limit > peer_number_limit_) {
    peer_number_limit_ = list.own_number_limit;
    has_changed_ = true;
  }
}

std::optional<CallList> CallTable::poll_changed_list() {
  if (!has_changed_) return std::nullopt;
  has_changed_ = false;
  CallList list{++own_version_, own_number_limit_, peer_number_limit_, {}, declined_numbers_};
  for (const CallState& call : get_calls()) list.calls.push_back(call.entry);
  return list;
}

bool CallTable::advance(bool has_confirmed_path, bool is_held, TimePoint now) {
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
  return timeout;
}

}  // namespace roamlink
