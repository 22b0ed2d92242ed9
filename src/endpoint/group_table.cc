#include "endpoint/group_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"

namespace roamlink {
namespace {

std::optional<CallId> get_call_id(const Event& event) {
  return std::visit(
      [](const auto& specific) -> std::optional<CallId> {
        if constexpr (requires { specific.call; }) return specific.call;
        return std::nullopt;
      },
      event);
}

}  // namespace

GroupSession* GroupTable::find_group(CallId call) {
  if (CallTable::get_table_serial(call) != 0) return nullptr;
  const auto entry = groups_.find(call);
  return entry == groups_.end() || entry->second.is_closed() ? nullptr : &entry->second;
}

std::optional<CallId> GroupTable::find_member_call(CallId group, std::string_view member) {
  if (find_group(group) == nullptr) return std::nullopt;
  Connection* connection = context_.connections.table.find_by_peer(compute_device_id(member));
  if (connection == nullptr) return std::nullopt;
  for (const CallState& call : connection->get_calls().get_calls()) {
    const auto entry = context_.member_calls.find(call.id);
    if (entry != context_.member_calls.end() && entry->second == group) return call.id;
  }
  return std::nullopt;
}

GroupSession& GroupTable::add_group(GroupId group, std::optional<std::string> owner,
                                    const CallOptions& options, TimePoint now) {
  const CallId call{++last_call_id_};
  const GroupSession::Definition definition{call, group, std::move(owner), options};
  return groups_.try_emplace(call, context_, definition, now).first->second;
}

Result<CallId> GroupTable::open_group(std::span<const std::string> members,
                                      const CallOptions& options, TimePoint now) {
  const NameSet names(members.begin(), members.end());
  if (names.size() >= kMaxGroupSize) {
    return make_error(
        ErrorCode::kLimitExceeded,
        fmt::format("{} members and this device exceed the limit of {} in a group call",
                    names.size(), kMaxGroupSize));
  }
  GroupSession& session = add_group(generate_random<GroupId>(context_.connections.paths.random),
                                    std::nullopt, options, now);
  for (const std::string& name : names) std::ignore = session.add_member(name, now);
  return session.get_definition().call;
}

void GroupTable::close_groups(TimePoint now) {
  is_closing_ = true;
  for (auto& [call, session] : groups_)
    session.close(CloseReason::kLocalClose, now, context_.keeps_invitations);
}

void GroupTable::close_revoked_groups(TimePoint now) {
  for (auto& [call, session] : groups_) session.check_revocation(now);
}

void GroupTable::erase_closed_groups() {
  std::erase_if(groups_, [this](const auto& entry) {
    const GroupSession& session = entry.second;
    if (const std::optional<Departure> departure = session.get_departure())
      departures_.add_departure(*departure);
    return session.is_closed();
  });
}

void GroupTable::reject_call(const OpenCall& open, const Departure& departure) {
  open.connection.get_calls().close_call(
      open.call.id, departure.is_declined ? CloseReason::kDeclined : CloseReason::kLocalClose,
      departure.is_temporary);
  context_.connections.table.request_advance(open.connection);
}

bool GroupTable::assign_call(const IncomingCallEvent& incoming, TimePoint now) {
  const std::optional<OpenCall> open = context_.connections.table.find_call(incoming.call);
  if (!open) return true;
  if (!incoming.is_group) {  // It arrived after `close_groups`, so no application answers it.
    reject_call(*open, {.is_declined = true});
    return true;
  }
  const GroupFields& fields = *open->call.entry.group;
  if (fields.kind == GroupCallKind::kQuery) {
    const bool is_member = std::ranges::any_of(groups_, [&](const auto& entry) {
      const GroupSession::Definition& definition = entry.second.get_definition();
      return definition.group == fields.id && !definition.owner &&
             entry.second.has_member(incoming.peer);
    });
    reject_call(*open, {.is_declined = !is_member});
    return true;
  }
  for (auto& [call, session] : groups_) {
    if (session.get_definition().group == fields.id && session.accept_call(*open, incoming.peer))
      return true;
  }
  if (fields.kind != GroupCallKind::kInvitation) return false;
  departures_.erase_expired_departures(now);
  const Departure* departure = departures_.find_departure(fields);
  if (departure != nullptr || is_closing_) {
    reject_call(*open, departure != nullptr ? *departure
                                            : Departure{.is_declined = true, .is_temporary = true});
    return true;
  }
  GroupSession& session = add_group(fields.id, incoming.peer, incoming.options, now);
  context_.events.emplace_back(
      IncomingCallEvent{session.get_definition().call, incoming.peer, incoming.options, true});
  return session.accept_call(*open, incoming.peer);
}

bool GroupTable::assign_pending_calls(TimePoint now) {
  return std::erase_if(pending_calls_, [&](const PendingCall& pending) {
           if (now < pending.expiry_time) return assign_call(pending.call, now);
           context_.connections.table.close_call(pending.call.call);
           return true;
         }) > 0;
}

void GroupTable::route_event(Event event, TimePoint now) {
  if (const auto* incoming = std::get_if<IncomingCallEvent>(&event);
      incoming != nullptr && (incoming->is_group || is_closing_)) {
    context_.member_calls.try_emplace(incoming->call);
    if (!assign_call(*incoming, now)) pending_calls_.push_back({*incoming, now + kConnectTimeout});
    return;
  }
  const std::optional<CallId> call =
      context_.member_calls.empty() ? std::nullopt : get_call_id(event);
  const auto entry = call ? context_.member_calls.find(*call) : context_.member_calls.end();
  if (entry == context_.member_calls.end()) return context_.events.push_back(std::move(event));
  GroupSession* session = find_group(entry->second);
  if (std::holds_alternative<CallClosedEvent>(event)) context_.member_calls.erase(entry);
  if (std::holds_alternative<FrameReadyEvent>(event)) {
    if (const auto open = context_.connections.table.find_call(*call))
      open->call.has_frame_event = false;
  }
  if (session != nullptr) session->handle_event(*call, event, now);
}

void GroupTable::advance(TimePoint now) {
  EventQueue& input = context_.connections.events;
  do {
    erase_closed_groups();
    while (!input.empty()) {
      Event event = std::move(input.front());
      input.pop_front();
      route_event(std::move(event), now);
    }
    for (auto& [call, session] : groups_) {
      if (now >= session.get_next_timeout()) session.advance(now);
    }
    erase_closed_groups();
  } while (assign_pending_calls(now) || !input.empty());
}

TimePoint GroupTable::get_next_timeout() const {
  TimePoint timeout = pending_calls_.empty() ? kNever : pending_calls_.front().expiry_time;
  for (const auto& [call, session] : groups_)
    timeout = std::min(timeout, session.get_next_timeout());
  return timeout;
}

}  // namespace roamlink
