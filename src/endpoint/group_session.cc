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

// A new handshake closes the owner's old call just before its next invitation arrives.
constexpr Duration kReinvitationDelay = 1s;
// The nonce has 24 bits. The rest is for the packets that are still to be sent under the old key.
constexpr std::uint32_t kMaxPacketCountPerKey = 1 << 23;

}  // namespace

GroupSession::GroupSession(GroupContext& context, Definition definition)
    : context_(context),
      definition_(std::move(definition)),
      rank_seed_(generate_random<std::uint64_t>(context.connections.paths.random)),
      has_connected_(!is_owner()) {
  replace_key();
  if (definition_.owner) insert_member(*definition_.owner);
}

std::vector<MemberStatus> GroupSession::list_members() const {
  std::vector<MemberStatus> statuses;
  statuses.reserve(slots_.size());
  for (const auto& [name, slot] : slots_) statuses.push_back(slot.member.get_status());
  return statuses;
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

void GroupSession::insert_member(std::string_view name) {
  const std::string key(name);
  const auto [entry, is_new] =
      slots_.try_emplace(key, Slot{GroupMember(context_.connections.table, key)});
  Slot& slot = entry->second;
  if (!is_new && slot.member.get_status().state != MemberState::kLeft) return;
  slot.member.detach_call(MemberState::kConnecting, {});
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
  slots_.erase(entry);
}

Result<void> GroupSession::add_member(std::string_view name, TimePoint now) {
  if (!is_owner() && !listed_names_.contains(name) && name != definition_.owner) {
    return make_error(
        ErrorCode::kPermissionDenied,
        fmt::format("only {}, the owner of the group call, can add {}", *definition_.owner, name));
  }
  if (!slots_.contains(name) && slots_.size() + 1 >= kMaxGroupSize) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("the group call has {} members, which is the limit; remove one "
                                  "before adding {}",
                                  kMaxGroupSize, name));
  }
  blocked_names_.erase(std::string(name));
  insert_member(name);
  if (Slot& slot = slots_.find(name)->second; slot.dial_time != kNever) slot.dial_time = now;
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

void GroupSession::set_deadline(Duration deadline) {
  definition_.options.deadline = deadline;
  for (const auto& [name, slot] : slots_) {
    if (const std::optional<OpenCall> open = slot.member.find_call()) {
      open->connection.get_calls().set_deadline(open->call, deadline);
      context_.connections.table.request_advance(open->connection);
    }
  }
}

Result<void> GroupSession::send_frame(ByteView payload, const FrameOptions& options,
                                      TimePoint now) {
  return FrameQueue().validate_frame(payload, options).map([&] {
    if (cipher_->packet_count >= kMaxPacketCountPerKey) replace_key();
    if (timeout_ <= now) advance(now);
    // This only reports the bitrate. Each member's own share decides about a refusal.
    std::ignore = rate_.admit_frame(
        {definition_.call, definition_.options, context_.events, context_.connections.paths.random},
        get_share(now), now);
    const std::uint64_t rank_seed = mix_bits(rank_seed_ + stats_.submitted_frame_count++);
    bool has_call = false;
    bool is_carried = false;
    for (auto& [name, slot] : slots_) {
      const bool is_present = slot.member.is_present();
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

void GroupSession::close(CloseReason reason, TimePoint now) {
  if (std::exchange(is_closed_, true)) return;
  for (auto& [name, slot] : slots_) {
    const std::optional<OpenCall> open = slot.member.find_call();
    if (!open) continue;
    open->connection.flush_call(open->call, now);
    if (reason == CloseReason::kDeclined && !open->call.is_outgoing)
      open->connection.get_calls().decline_call(open->call);
    slot.member.detach_call(MemberState::kLeft, reason);
    context_.connections.table.request_advance(open->connection);
  }
  context_.events.emplace_back(CallClosedEvent{definition_.call, reason});
  timeout_ = kDistantPast;
}

void GroupSession::attach_call(Slot& slot, CallId call) {
  slot.member.attach_call(call, stats_.submitted_frame_count);
  slot.dial_time = kNever;
  context_.member_calls[call] = definition_.call;
  timeout_ = kDistantPast;
}

void GroupSession::detach_call(Slot& slot, MemberState state, CloseReason reason) {
  const bool may_have_key = slot.member.get_call_id().has_value();
  slot.member.detach_call(state, reason);
  slot.dial_time = kNever;
  if (may_have_key) replace_key();
  timeout_ = kDistantPast;
}

bool GroupSession::accept_call(CallId call, const std::string& peer, bool is_invitation) {
  const auto entry = slots_.find(peer);
  if (is_closed_ || entry == slots_.end() || opens_call_to(peer) ||
      is_invitation != (peer == definition_.owner)) {
    return false;
  }
  if (entry->second.member.get_call_id())
    detach_call(entry->second, MemberState::kDisconnected, CloseReason::kPeerClose);
  attach_call(entry->second, call);
  if (is_invitation) {
    listed_names_.clear();
    owner_failure_.reset();
    close_time_ = kNever;
  }
  if (!std::exchange(has_frame_event_, true))
    context_.events.emplace_back(FrameReadyEvent{definition_.call});
  return true;
}

void GroupSession::open_call(Slot& slot, TimePoint now) {
  const ConnectionContext& connections = context_.connections;
  const Result<CallId> call =
      connections.table.ensure_connection(connections, slot.member.get_status().name)
          .and_then([&](Connection* connection) {
            return connection->get_calls().open_call(definition_.options, now,
                                                     GroupFields{definition_.group, is_owner()});
          });
  if (call) return attach_call(slot, *call);
  handle_closure(slot, CloseReason::kPeerUnreachable, now);
}

void GroupSession::handle_closure(Slot& slot, CloseReason reason, TimePoint now) {
  const std::string& name = slot.member.get_status().name;
  const bool is_deliberate = reason == CloseReason::kPeerClose || reason == CloseReason::kDeclined;
  // Among the other members, only the owner's list says that one has left.
  const bool is_final = reason == CloseReason::kRevoked ||
                        (is_deliberate && (is_owner() || name == definition_.owner));
  detach_call(slot, is_final ? MemberState::kLeft : MemberState::kDisconnected, reason);
  if (!is_final && opens_call_to(name)) slot.dial_time = now + slot.member.draw_redial_delay();
  if (name != definition_.owner) return;
  owner_failure_ = reason;
  if (is_final) close_time_ = now;
  if (reason == CloseReason::kPeerRestarted) close_time_ = now + kReinvitationDelay;
}

void GroupSession::handle_event(CallId call, const Event& event, TimePoint now) {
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
                        [&](const auto& /*change of the call*/) { timeout_ = kDistantPast; }},
             event);
}

void GroupSession::apply_member_list(const GroupUpdate& update) {
  const std::string& own_name = context_.connections.keys.get_identity().certificate.name;
  for (const auto& [name, is_removal] : update.changes) {
    if (name == own_name || name == definition_.owner || !validate_device_name(name)) continue;
    if (is_removal) {
      listed_names_.erase(name);
      erase_member(name);
    } else if (listed_names_.size() + 2 < kMaxGroupSize) {
      listed_names_.insert(name);
      if (!blocked_names_.contains(name)) insert_member(name);
    }
  }
  if (!update.completes_list) return;
  for (const MemberStatus& member : list_members()) {
    if (!listed_names_.contains(member.name) && member.name != definition_.owner)
      erase_member(member.name);
  }
}

void GroupSession::replace_key() {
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

void GroupSession::send_updates() {
  NameSet names;
  for (const auto& [name, slot] : slots_) {
    if (slot.member.get_status().state != MemberState::kLeft) names.insert(name);
  }
  const bool prefers_fan_out = names.size() > 1 && context_.connections.paths.tuning.uses_fan_out;
  for (auto& [name, slot] : slots_) {
    slot.member.send_update(cipher_, is_owner() ? &names : nullptr);
    if (const std::optional<OpenCall> open = slot.member.find_call())
      open->call.member->prefers_fan_out = prefers_fan_out;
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
  if (owner_failure_ && (close_time_ == kNever ? is_alone : now >= close_time_))
    return close(*owner_failure_, now);
  if (is_connected && !std::exchange(has_connected_, true))
    context_.events.emplace_back(CallConnectedEvent{definition_.call});
  if (is_alone || std::exchange(is_held_, !is_connected) == !is_connected) return;
  context_.events.push_back(is_held_ ? Event(CallHeldEvent{definition_.call})
                                     : Event(CallResumedEvent{definition_.call}));
}

void GroupSession::advance(TimePoint now) {
  if (is_closed_) return;
  if (definition_.owner) {
    if (const auto update = slots_.at(*definition_.owner).member.poll_update())
      apply_member_list(*update);
  }
  for (auto& [name, slot] : slots_) {
    if (now >= slot.dial_time) open_call(slot, now);
    if (name != definition_.owner) std::ignore = slot.member.poll_update();
    report_status(slot.member);
  }
  send_updates();
  timeout_ = close_time_;
  for (const auto& [name, slot] : slots_) timeout_ = std::min(timeout_, slot.dial_time);
  report_call_state(now);
}

}  // namespace roamlink
