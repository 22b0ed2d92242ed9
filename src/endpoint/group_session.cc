#include "endpoint/group_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/overloaded.h"
#include "base/random.h"
#include "crypto/random_sources.h"

namespace roamlink {
namespace {

// The pause before each query. An owner that has the group sends its next invitation meanwhile.
constexpr Duration kQueryDelay = 8s;
// The nonce has 24 bits. The rest is for the packets that are still to be sent under the old key.
constexpr std::uint32_t kMaxPacketCountPerKey = 1 << 23;
// After a departure, every member sends its new key to every other. Silent members spread those
// updates over this time for each, so that they do not fill a link that the group shares.
constexpr Duration kKeyUpdateSpacing = 10ms;

}  // namespace

GroupSession::GroupSession(GroupContext& context, Definition definition, TimePoint now)
    : context_(context),
      definition_(std::move(definition)),
      rank_seed_(generate_random<std::uint64_t>(context.connections.paths.random)),
      start_time_(now),
      has_connected_(!is_owner()) {
  replace_key();
  if (is_owner()) return;
  insert_member(*definition_.owner);
  // Without servers, each pair of members would need a query, and a link carries only 30 a second.
  context_.connections.paths.directory.announce_device(now);
}

std::vector<MemberStatus> GroupSession::list_members() const {
  std::vector<MemberStatus> statuses;
  statuses.reserve(slots_.size());
  for (const auto& [name, slot] : slots_) statuses.push_back(slot.member.get_status());
  return statuses;
}

bool GroupSession::has_member(std::string_view name) const {
  const auto entry = slots_.find(name);
  return entry != slots_.end() && entry->second.member.get_status().state != MemberState::kLeft;
}

CallStats GroupSession::get_stats() const {
  CallStats stats = stats_;
  for (const auto& [name, slot] : slots_) slot.member.add_stats(stats);
  return stats;
}

float GroupSession::get_share(TimePoint now) const {
  float lowest = kMaximumBitrateShare;
  float highest = kMinimumBitrateShare;
  for (const auto& [name, slot] : slots_) {
    const std::optional<OpenCall> open = slot.member.find_call();
    if (!open || slot.member.get_status().state != MemberState::kConnected) continue;
    const float share =
        std::clamp(open->connection.get_share(now), kMinimumBitrateShare, kMaximumBitrateShare);
    lowest = std::min(lowest, share);
    highest = std::max(highest, share);
  }
  // A poor link of some listeners costs the others at most half of their range.
  return std::clamp(lowest, (kMinimumBitrateShare + highest) / 2, highest);
}

std::uint32_t GroupSession::get_target_bitrate(TimePoint now) const {
  const CallOptions& options = definition_.options;
  return allocate_bitrate(get_share(now), options.min_bitrate, options.max_bitrate);
}

bool GroupSession::opens_call_to(const std::string& name) const {
  return is_owner() || (name != definition_.owner &&
                        context_.connections.keys.get_identity().certificate.name < name);
}

std::chrono::milliseconds GroupSession::get_owner_age(TimePoint now) const {
  const TimePoint start_time =
      definition_.owner ? pair_deadlines_.at(*definition_.owner).get_peer_start_time().value_or(now)
                        : start_time_;
  return std::chrono::floor<std::chrono::milliseconds>(now - start_time);
}

void GroupSession::insert_member(std::string_view name) {
  const std::string key(name);
  if (has_member(key)) return;
  const auto limit = sequence_limits_.extract(key);
  const auto [deadline, is_new] = pair_deadlines_.try_emplace(key);
  if (is_new && own_deadline_)
    deadline->second.record_own_change(*own_deadline_, own_deadline_time_);
  Slot& slot =
      slots_
          .try_emplace(key, Slot{GroupMember(context_.connections.table, key,
                                             limit ? limit.mapped() : 0, deadline->second)})
          .first->second;
  detach_call(slot, MemberState::kConnecting, {});
  if (opens_call_to(key)) slot.dial_time = kDistantPast;
  // The new member must not decrypt what was said before it joined.
  if (cipher_->packet_count > 0) replace_key();
  timeout_ = kDistantPast;
}

void GroupSession::erase_member(std::string_view name) {
  const auto entry = slots_.find(name);
  if (entry == slots_.end()) return;
  GroupMember& member = entry->second.member;
  detach_call(entry->second, MemberState::kLeft, CloseReason::kLocalClose);
  report_status(member);
  member.add_stats(stats_);
  if (member.get_sequence_limit() > 0) sequence_limits_[entry->first] = member.get_sequence_limit();
  slots_.erase(entry);
}

Result<void> GroupSession::add_member(std::string_view name, TimePoint now) {
  if (!is_owner() && !listed_names_.contains(name) && name != definition_.owner) {
    return make_error(
        ErrorCode::kPermissionDenied,
        fmt::format("only {}, the owner of the group call, can add {}", *definition_.owner, name));
  }
  const std::size_t member_count = std::ranges::count_if(
      std::views::keys(slots_), [this](const std::string& each) { return has_member(each); });
  if (!has_member(name) && member_count + 1 >= kMaxGroupSize) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("the group call has {} members, which is the limit; remove one "
                                  "before adding {}",
                                  kMaxGroupSize, name));
  }
  blocked_names_.erase(std::string(name));
  const bool was_member = has_member(name);
  insert_member(name);
  Slot& slot = slots_.find(name)->second;
  expedite_call(slot, now);
  // A member that has left during an outage refuses the redials of its last invitation.
  if (is_owner() && (!slot.member.is_present() || slot.member.is_closing())) {
    slot.invitation_number = ++invitation_number_;
    slot.addition_age = was_member ? get_owner_age(now) : 0ms;
  }
  timeout_ = kDistantPast;
  return {};
}

Result<void> GroupSession::remove_member(std::string_view name) {
  if (name == definition_.owner) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("{} is the owner of the group call; close the call to leave it", name));
  }
  if (!slots_.contains(name)) {
    return make_error(ErrorCode::kNotFound,
                      fmt::format("{:?} is not a member of the group call", name));
  }
  if (!is_owner()) blocked_names_.emplace(name);
  erase_member(name);
  return {};
}

void GroupSession::set_deadline(Duration deadline, TimePoint now) {
  own_deadline_ = deadline;
  own_deadline_time_ = now;
  // An invitation tells the application its deadline.
  if (is_owner()) definition_.options.deadline = deadline;
  for (auto& [name, pair] : pair_deadlines_) pair.record_own_change(deadline, now);
  for (auto& [name, slot] : slots_) slot.member.apply_deadline();
  timeout_ = kDistantPast;
}

Result<void> GroupSession::send_frame(ByteView payload, const FrameOptions& options,
                                      TimePoint now) {
  const auto has_left_with_key = [this](const Slot& slot) {
    return slot.member.may_have_key(cipher_->key.epoch) && slot.member.is_closing();
  };
  if (is_key_obsolete_ || cipher_->packet_count >= kMaxPacketCountPerKey ||
      std::ranges::any_of(std::views::values(slots_), has_left_with_key))
    replace_key();
  if (timeout_ <= now) advance(now);
  if (is_key_obsolete_ && !is_closed_) {  // `advance` has detached a member.
    replace_key();
    send_updates(now);
  }
  if (is_closed_) return make_error(ErrorCode::kClosed, "the call is closed");
  return FrameQueue().validate_frame(payload, options).map([&] {
    rate_.report_bitrate(
        {definition_.call, definition_.options, context_.events, context_.connections.paths.random},
        get_share(now));
    const std::uint64_t rank_seed = mix_bits(rank_seed_ + stats_.submitted_frame_count++);
    bool has_call = false;
    bool is_carried = false;
    for (auto& [name, slot] : slots_) {
      const bool is_present = slot.member.is_present() && !slot.member.is_closing();
      const bool is_sent = slot.member.send_frame(payload, options, rank_seed, now);
      has_call |= is_present;
      is_carried |= is_present && is_sent;
      report_status(slot.member);
    }
    const bool was_refused = std::exchange(is_refused_, has_call && !is_carried);
    if (is_refused_ && !was_refused)
      context_.events.emplace_back(TalkspurtRefusedEvent{definition_.call});
    is_refused_ &= !options.ends_talkspurt;
  });
}

std::optional<ReceivedFrame> GroupSession::receive_frame(FramePayload& storage, TimePoint now) {
  for (auto& [name, slot] : slots_) {
    if (std::optional<ReceivedFrame> frame = slot.member.receive_frame(storage, now)) return frame;
  }
  return std::nullopt;
}

void GroupSession::close(CloseReason reason, TimePoint now, bool is_temporary) {
  if (std::exchange(is_closed_, true)) return;
  const bool is_declined = reason == CloseReason::kDeclined;
  if (!is_owner() && (is_declined || (reason == CloseReason::kLocalClose && !is_temporary)))
    departure_ = {definition_.group, invitation_number_, is_declined, is_temporary,
                  get_owner_age(now)};
  cancel_query();
  for (auto& [name, slot] : slots_) {
    const std::optional<OpenCall> open = slot.member.find_call();
    if (!open) continue;
    open->connection.flush_call(open->call, now);
    if ((is_declined || is_temporary) && !open->call.is_outgoing) {
      open->connection.get_calls().close_call(open->call.id, reason,
                                              is_temporary && name == definition_.owner);
    }
    slot.member.detach_call(MemberState::kLeft, reason);
    context_.connections.table.request_advance(open->connection);
  }
  context_.events.emplace_back(CallClosedEvent{definition_.call, reason});
  timeout_ = kDistantPast;
}

void GroupSession::decline_for(Duration duration, TimePoint now) {
  close(CloseReason::kDeclined, now, /*is_temporary=*/true);
  if (departure_) departure_->expiry_time = now + std::clamp(duration, Duration(), kNever - now);
}

void GroupSession::check_revocation(TimePoint now) {
  const DirectoryClient& directory = context_.connections.paths.directory;
  if (directory.is_revoked() || (owner_serial_ && definition_.owner &&
                                 context_.connections.peers.is_revoked(
                                     compute_device_id(*definition_.owner), *owner_serial_))) {
    close(CloseReason::kRevoked, now);
  }
}

void GroupSession::attach_call(Slot& slot, CallId call, bool awaits_join) {
  slot.member.attach_call(call, stats_.submitted_frame_count, awaits_join);
  // The certificate of the member that opens the call need not allow the owner's priority.
  if (const std::optional<OpenCall> open = slot.member.find_call())
    open->call.entry.options.priority = definition_.options.priority;
  slot.dial_time = kNever;
  context_.member_calls[call] = definition_.call;
  timeout_ = kDistantPast;
}

void GroupSession::detach_call(Slot& slot, MemberState state, std::optional<CloseReason> reason) {
  is_key_obsolete_ |= slot.member.may_have_key(cipher_->key.epoch);
  slot.member.detach_call(state, reason);
  slot.dial_time = slot.connect_timeout = kNever;
  timeout_ = kDistantPast;
}

bool GroupSession::accept_call(const OpenCall& open, const std::string& peer) {
  const GroupFields& fields = *open.call.entry.group;
  const bool is_invitation = fields.kind == GroupCallKind::kInvitation;
  const auto entry = slots_.find(peer);
  if (is_closed_ || entry == slots_.end() || opens_call_to(peer) ||
      is_invitation != (peer == definition_.owner)) {
    return false;
  }
  if (entry->second.member.get_call_id())
    detach_call(entry->second, MemberState::kDisconnected, CloseReason::kPeerClose);
  // The two invitations differ if the owner has changed its deadline in between.
  if (!is_invitation)
    open.connection.get_calls().limit_deadline(open.call, definition_.options.deadline);
  attach_call(entry->second, open.call.id, /*awaits_join=*/false);
  if (is_invitation) {
    listed_names_.clear();
    owner_failure_.reset();
    has_ended_ = false;
    cancel_query();
    invitation_number_ = fields.invitation_number;
    owner_serial_ = open.connection.get_peer_serial();
    owner_instance_ = open.connection.get_peer_instance();
  }
  if (!std::exchange(has_frame_event_, true))
    context_.events.emplace_back(FrameReadyEvent{definition_.call});
  return true;
}

Result<CallId> GroupSession::dial_peer(std::string_view name, GroupFields fields, TimePoint now) {
  const ConnectionContext& connections = context_.connections;
  return connections.table.ensure_connection(connections, name)
      .and_then([&](Connection* connection) {
        return connection->get_calls().open_call(definition_.options, now, std::move(fields));
      });
}

void GroupSession::open_call(Slot& slot, TimePoint now) {
  const GroupCallKind kind = is_owner() ? GroupCallKind::kInvitation : GroupCallKind::kMember;
  const Result<CallId> call =
      dial_peer(slot.member.get_status().name,
                {definition_.group, kind, slot.invitation_number, slot.addition_age}, now);
  if (!call) return handle_closure(slot, CloseReason::kPeerUnreachable, now);
  // Only a device that the owner has just added cannot have left.
  const bool is_first_invitation =
      std::exchange(slot.dialed_number, slot.invitation_number) != slot.invitation_number;
  attach_call(slot, *call, /*awaits_join=*/!is_first_invitation);
  slot.member.set_is_retry(slot.is_absent);
  slot.connect_timeout = now + kConnectTimeout;
  // An application may give up a new call when every first invitation has failed.
  const std::optional<OpenCall> open = slot.member.find_call();
  if (open && is_first_invitation && !has_connected_) open->call.member->keepalive_timeout = now;
}

void GroupSession::expedite_call(Slot& slot, TimePoint now) {
  slot.is_absent = false;
  slot.member.set_is_retry(false);
  if (slot.dial_time != kNever) slot.dial_time = now;
}

void GroupSession::handle_closure(Slot& slot, CloseReason reason, TimePoint now,
                                  bool is_temporary) {
  const std::string& name = slot.member.get_status().name;
  const bool is_revoked = reason == CloseReason::kRevoked;
  const bool is_deliberate =
      !is_temporary && (reason == CloseReason::kPeerClose || reason == CloseReason::kDeclined);
  const bool was_added_again = slot.dialed_number != slot.invitation_number;
  // Among the other members, only the owner's list says that one has left. Even a revoked member
  // may have a replacement that the owner has added.
  const bool is_final = (is_revoked || is_deliberate) && !was_added_again &&
                        (is_owner() || name == definition_.owner);
  const bool has_left = is_final || (is_revoked && !is_owner());
  detach_call(slot, has_left ? MemberState::kLeft : MemberState::kDisconnected, reason);
  slot.is_absent = reason == CloseReason::kPeerUnreachable || reason == CloseReason::kHoldExpired ||
                   reason == CloseReason::kUnknownPeer || is_revoked;
  if (!is_final && opens_call_to(name)) slot.dial_time = now + slot.member.draw_redial_delay();
  if (name != definition_.owner) return;
  owner_failure_ = reason;
  has_ended_ = is_final || reason == CloseReason::kPeerRestarted;
  query_time_ = now + kQueryDelay;
}

void GroupSession::query_owner(TimePoint now) {
  const Result<CallId> call =
      dial_peer(*definition_.owner, {definition_.group, GroupCallKind::kQuery}, now);
  query_time_ = call ? kNever : now + kQueryDelay;
  if (!call) return;
  query_call_ = *call;
  if (const auto open = context_.connections.table.find_call(*call))
    open->call.member->is_retry = true;
  context_.member_calls[*call] = definition_.call;
}

void GroupSession::cancel_query() {
  if (const std::optional<CallId> call = std::exchange(query_call_, std::nullopt))
    context_.connections.table.close_call(*call);
  query_time_ = kNever;
}

void GroupSession::handle_query_closure(CloseReason reason, TimePoint now) {
  query_call_.reset();
  query_time_ = now + kQueryDelay;
  timeout_ = kDistantPast;
  if (reason != CloseReason::kDeclined) return;
  const Connection* connection =
      context_.connections.table.find_by_peer(compute_device_id(*definition_.owner));
  const bool has_restarted =
      connection != nullptr && connection->get_peer_instance() != owner_instance_;
  owner_failure_ = has_restarted ? CloseReason::kPeerRestarted : CloseReason::kPeerClose;
  has_ended_ = true;
}

void GroupSession::handle_event(CallId call, const Event& event, TimePoint now) {
  if (const auto* closed = std::get_if<CallClosedEvent>(&event);
      closed != nullptr && call == query_call_)
    return handle_query_closure(closed->reason, now);
  const auto entry = std::ranges::find(slots_, std::optional(call), [](const auto& each) {
    return each.second.member.get_call_id();
  });
  if (entry == slots_.end()) return;
  Slot& slot = entry->second;
  std::visit(Overloaded{[&](const FrameReadyEvent&) {
                          slot.member.handle_frame_event();
                          if (!std::exchange(has_frame_event_, true))
                            context_.events.emplace_back(FrameReadyEvent{definition_.call});
                        },
                        [&](const DeadlineUnreachableEvent& unreachable) {
                          slot.member.handle_report(0);
                          report_status(slot.member);
                          context_.events.emplace_back(DeadlineUnreachableEvent{
                              definition_.call, unreachable.required_deadline});
                        },
                        [&](const ReceptionReportEvent& report) {
                          slot.member.handle_report(report.on_time_ratio);
                          report_status(slot.member);
                        },
                        [&](const CallClosedEvent& closed) {
                          handle_closure(slot, closed.reason, now);
                          report_status(slot.member);
                        },
                        [&](const GroupMemberEvent& change) {
                          timeout_ = kDistantPast;
                          slot.member.record_channel();
                          if (!change.member.reason) return;
                          handle_closure(slot, *change.member.reason, now, /*is_temporary=*/true);
                        },
                        [&](const auto& /*change of the call*/) { timeout_ = kDistantPast; }},
             event);
}

void GroupSession::apply_member_list(const GroupUpdate& update, TimePoint now) {
  const std::string& own_name = context_.connections.keys.get_identity().certificate.name;
  for (const auto& [name, is_removal] : update.changes) {
    if (name == own_name || name == definition_.owner || !validate_device_name(name)) continue;
    if (is_removal) {
      listed_names_.erase(name);
      erase_member(name);
    } else if (context_.is_allowed_member && !context_.is_allowed_member(name)) {
      context_.events.emplace_back(
          GroupMemberEvent{definition_.call, {name, MemberState::kLeft, CloseReason::kDeclined}});
    } else if (listed_names_.size() + 2 < kMaxGroupSize) {
      listed_names_.insert(name);
      if (blocked_names_.contains(name)) continue;
      insert_member(name);
      // The owner repeats the name of a member that has returned.
      expedite_call(slots_.at(name), now);
    }
  }
  if (!update.completes_list) return;
  for (const MemberStatus& member : list_members()) {
    if (!listed_names_.contains(member.name) && member.name != definition_.owner)
      erase_member(member.name);
  }
}

void GroupSession::announce_return(const std::string& name) {
  // The members with lower names open their calls with it.
  for (auto entry = slots_.begin(); entry->first != name; ++entry)
    entry->second.member.repeat_name(name);
}

void GroupSession::replace_key() {
  is_key_obsolete_ = false;
  key_replacement_time_ = kNever;
  const SenderKey key{
      cipher_ ? cipher_->key.epoch + 1 : 1,
      generate_random<decltype(SenderKey::secret)>(context_.connections.paths.random)};
  cipher_ = std::make_shared<GroupCipher>(GroupCipher{definition_.group, key});
  for (auto& [name, slot] : slots_) {
    if (const std::optional<OpenCall> open = slot.member.find_call())
      open->call.member->cipher = nullptr;
  }
  timeout_ = kDistantPast;
}

void GroupSession::schedule_key_replacement(TimePoint now) {
  if (!is_key_obsolete_ || key_replacement_time_ != kNever) return;
  const std::int64_t update_count = std::ssize(slots_) * (std::ssize(slots_) + 1);
  key_replacement_time_ =
      now + generate_jitter(context_.connections.paths.random, update_count * kKeyUpdateSpacing);
}

void GroupSession::send_updates(TimePoint now) {
  NameSet names;
  for (const auto& [name, slot] : slots_) {
    if (slot.member.get_status().state != MemberState::kLeft) names.insert(name);
  }
  const bool prefers_fan_out = names.size() > 1 && context_.connections.paths.tuning.uses_fan_out;
  for (auto& [name, slot] : slots_) {
    slot.member.send_update(cipher_, is_owner() ? &names : nullptr,
                            {static_cast<std::uint32_t>(rank_seed_), now - start_time_});
    if (const std::optional<OpenCall> open = slot.member.find_call()) {
      open->call.member->prefers_fan_out = prefers_fan_out;
      open->call.member->listener_count = names.size();
    }
  }
}

void GroupSession::report_status(GroupMember& member) {
  if (member.update_status())
    context_.events.emplace_back(GroupMemberEvent{definition_.call, member.get_status()});
}

void GroupSession::report_call_state(TimePoint now) {
  const auto has_state = [this](MemberState state) {
    return std::ranges::any_of(std::views::values(slots_), [state](const Slot& slot) {
      return slot.member.get_status().state == state;
    });
  };
  const bool is_connected = has_state(MemberState::kConnected);
  const bool is_alone = !is_connected && !has_state(MemberState::kHeld);
  if (owner_failure_ && (has_ended_ || is_alone)) return close(*owner_failure_, now);
  if (is_connected && !std::exchange(has_connected_, true))
    context_.events.emplace_back(CallConnectedEvent{definition_.call});
  if (is_alone || std::exchange(is_held_, !is_connected) == !is_connected) return;
  context_.events.push_back(is_held_ ? Event(CallHeldEvent{definition_.call})
                                     : Event(CallResumedEvent{definition_.call}));
}

void GroupSession::advance(TimePoint now) {
  if (is_closed_) return;
  if (definition_.owner) {
    if (const auto update = slots_.at(*definition_.owner).member.poll_update(now))
      apply_member_list(*update, now);
  }
  for (auto& [name, slot] : slots_) {
    if (now >= slot.dial_time) open_call(slot, now);
    if (now >= slot.connect_timeout) slot.connect_timeout = slot.member.handle_connect_timeout(now);
    if (name != definition_.owner) std::ignore = slot.member.poll_update(now);
    report_status(slot.member);
    // The member has not left, so `add_member` had nothing to do.
    if (slot.member.get_status().state == MemberState::kConnected && slot.member.find_call() &&
        !slot.member.is_closing()) {
      slot.invitation_number = slot.dialed_number;
      slot.addition_age = {};
      if (std::exchange(slot.is_absent, false) && is_owner()) announce_return(name);
    }
  }
  schedule_key_replacement(now);
  if (now >= key_replacement_time_) replace_key();
  send_updates(now);
  if (now >= query_time_) query_owner(now);
  timeout_ = std::min(query_time_, key_replacement_time_);
  for (const auto& [name, slot] : slots_)
    timeout_ = std::min({timeout_, slot.dial_time, slot.connect_timeout});
  report_call_state(now);
}

}  // namespace roamlink
