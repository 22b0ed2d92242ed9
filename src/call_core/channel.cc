#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "call_core/internal/channel_implementation.h"

namespace roamlink {
namespace {

// A lookup's request, with the headers below it.
constexpr std::size_t kLookupSize = 120;
constexpr std::size_t kMaxCloseCopyCount = 3;

}  // namespace

Channel::Channel(const CoreContext& context, DeviceId peer, CompletedHandshake handshake,
                 const Sessions& sessions, TimePoint now)
    : implementation_(
          std::make_unique<Implementation>(context, peer, std::move(handshake), sessions, now)) {}

Channel::Channel(Channel&& other) noexcept = default;
Channel::~Channel() = default;

ConnectionId Channel::get_local_id() const { return implementation_->local_id_; }

const ResetToken& Channel::get_peer_reset_token() const {
  return implementation_->peer_reset_token_;
}

std::uint32_t Channel::get_peer_serial() const { return implementation_->peer_serial_; }

PacketProtector& Channel::get_protector() { return implementation_->protector_; }

void Channel::prefetch_state() const {
  prefetch_object(implementation_.get());
  for (const CallState& call : implementation_->calls_.get_calls()) prefetch_object(&call);
}

Channel::PacketResult Channel::handle_packet(const IncomingPacket& packet, TimePoint now) {
  return implementation_->handle_packet(packet, now);
}

bool Channel::advance(TimePoint now) {
  return implementation_->advance(/*ignores_packing=*/false, now);
}

TimePoint Channel::get_next_timeout() const { return implementation_->get_next_timeout(); }

void Channel::send_close(TimePoint now) {
  Implementation& self = *implementation_;
  absl::InlinedVector<PathId, kMaxCloseCopyCount> paths;
  if (const std::optional<PathId> path = self.paths_.find_control_path(now)) paths.push_back(*path);
  for (const call_core::PathSnapshot& path : self.paths_.get_snapshots(now)) {
    if (paths.size() < kMaxCloseCopyCount && path.may_send_media &&
        path.state < call_core::PathState::kSuspect && std::ranges::count(paths, path.id) == 0)
      paths.push_back(path.id);
  }
  for (const PathId path : paths) self.builder_.send_close(path, now);
}

bool Channel::can_defer_advance() const {
  const Implementation& self = *implementation_;
  return !self.has_transfers_ && !self.has_voice(self.advance_time_) && !self.is_connecting();
}

void Channel::handle_candidate_change(CandidateChange change, TimePoint now) {
  implementation_->local_change_ = std::max(implementation_->local_change_, change);
  if (!can_defer_advance()) implementation_->apply_local_changes(now);
}

void Channel::handle_link_update(LinkId id) {
  implementation_->updated_links_ |= 1U << to_underlying(id);
  if (!can_defer_advance()) implementation_->apply_local_changes(implementation_->advance_time_);
}

void Channel::handle_link_removal(LinkId id) {
  implementation_->is_review_due_ = true;
  implementation_->builder_.handle_link_removal(id);
  implementation_->paths_.handle_link_removal(id);
}

void Channel::handle_pool_map_change() {
  implementation_->is_review_due_ = true;
  implementation_->paths_.handle_local_change(implementation_->advance_time_);
}

void Channel::handle_clock_discontinuity(TimePoint now) {
  Implementation& self = *implementation_;
  self.clock_.handle_discontinuity(self.protector_.get_next_packet_number(PacketSpace::kRealtime),
                                   now);
  self.builder_.drop_expired_packets(kNever);
  self.liveness_.expedite_attempt();
  self.is_review_due_ = true;
}

void Channel::add_hint(const SocketAddress& address, std::optional<LinkId> link) {
  implementation_->is_review_due_ = true;
  implementation_->paths_.add_hint(address, link);
}

void Channel::set_peer_candidates(CandidateSet set, TimePoint now) {
  implementation_->is_review_due_ = true;
  implementation_->paths_.set_peer_candidates(std::move(set), now);
}

bool Channel::admit_frame(CallState& call, CallRate::Context context, TimePoint now) {
  Implementation& self = *implementation_;
  const bool is_admitted = self.sender_.admit_frame(call, context, now);
  self.is_review_due_ |= !self.has_frames(now) || (is_admitted && !self.is_talking(now));
  self.submit_time_ = now;
  if (is_admitted) self.talk_time_ = now;
  return is_admitted;
}

void Channel::send_frames(TimePoint now) {
  std::ignore = implementation_->advance(/*ignores_packing=*/true, now);
}

float Channel::get_share(TimePoint now) const { return implementation_->sender_.get_share(now); }

bool Channel::has_unacknowledged_calls() const {
  return implementation_->state_.has_unacknowledged_calls();
}

PeerChannel& Channel::get_file_channel() { return implementation_->files_; }

void Channel::set_has_transfers(bool has_transfers) {
  implementation_->is_review_due_ = true;
  implementation_->has_transfers_ = has_transfers;
}

std::optional<PathId> Channel::find_reverse_path(const IncomingPacket& packet) const {
  return implementation_->paths_.find_reverse_path(packet);
}

bool Channel::has_confirmed_path() const { return implementation_->liveness_.has_confirmed_path(); }

bool Channel::has_confirmed_path_before() const {
  return implementation_->liveness_.has_confirmed_path_before();
}

bool Channel::has_sessions() const { return implementation_->liveness_.has_sessions(); }

TimePoint Channel::get_answer_time() const { return implementation_->paths_.get_answer_time(); }

TimePoint Channel::get_evidence_time() const {
  return implementation_->liveness_.get_evidence_time();
}

TimePoint Channel::get_recovery_time() const {
  return implementation_->liveness_.get_recovery_time();
}

TimePoint Channel::get_hold_time() const { return implementation_->liveness_.get_hold_time(); }

bool Channel::admit_lookup(TimePoint now) {
  // The search through the peer's home relays finds it too, so a lookup ranks as exploration.
  for (const LocalLink* link : implementation_->context_.links.get_links()) {
    if (!link->reaches_pool() || link->is_silent()) continue;
    return implementation_->links_.get_egress(link->get_id())
        .try_consume(call_core::Priority::kExploration, kLookupSize, now);
  }
  return false;
}

std::vector<PathStatus> Channel::get_path_statuses(TimePoint now) const {
  return implementation_->paths_.get_statuses(now);
}

bool Channel::has_timely_calls() const { return implementation_->has_timely_calls_; }

bool Channel::lacks_timely_path(TimePoint /*now*/) const {
  return has_confirmed_path() && !implementation_->has_timely_path_;
}

bool Channel::lacks_usable_path(TimePoint now) const {
  Implementation& self = *implementation_;
  const bool is_unusable =
      (self.is_talking(now) && lacks_timely_path(now)) ||
      (self.has_transfers_ && has_confirmed_path() && !self.files_.has_file_path(now));
  return is_unusable && std::ranges::count(self.paths_.get_peer_candidates().links, LinkKind::kMesh,
                                           &LinkCandidates::kind) > 0;
}

bool Channel::has_lost_mesh_path(TimePoint now) const {
  Implementation& self = *implementation_;
  if (has_confirmed_path() || !self.has_voice(now) || self.has_timely_path_) return false;
  return std::ranges::any_of(
      self.paths_.get_snapshots(now), [&](const call_core::PathSnapshot& path) {
        return path.kind == call_core::PathKind::kLocal &&
               path.state >= call_core::PathState::kSuspect && path.answer_time != kDistantPast &&
               self.context_.links.find_link(path.link)->config.kind == LinkKind::kMesh;
      });
}

}  // namespace roamlink
