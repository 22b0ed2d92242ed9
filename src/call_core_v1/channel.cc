#include <utility>

#include "local_links_implementation.h"
#include "voice/channel_implementation.h"

namespace roamlink {

Channel::Channel(const CoreContext& context, DeviceId peer, CompletedHandshake handshake,
                 const Sessions& sessions, TimePoint now)
    : implementation_(std::make_unique<Implementation>(
          context.links.get_implementation().context, peer, std::move(handshake), sessions, now)) {}

Channel::Channel(Channel&& other) noexcept = default;
Channel::~Channel() = default;

ConnectionId Channel::get_local_id() const { return implementation_->get_local_id(); }

const ResetToken& Channel::get_peer_reset_token() const {
  return implementation_->get_peer_reset_token();
}

std::uint32_t Channel::get_peer_serial() const { return implementation_->get_peer_serial(); }

PacketProtector& Channel::get_protector() { return implementation_->get_protector(); }

void Channel::prefetch_state() const { implementation_->prefetch_state(); }

Channel::PacketResult Channel::handle_packet(const IncomingPacket& packet, TimePoint now) {
  return implementation_->handle_packet(packet, now);
}

bool Channel::advance(TimePoint now) { return implementation_->advance(now); }

TimePoint Channel::get_next_timeout() const { return implementation_->get_next_timeout(); }

void Channel::send_close(TimePoint now) { implementation_->send_close(now); }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the interface is shared.
bool Channel::can_defer_advance() const { return false; }

void Channel::handle_candidate_change(CandidateChange change, TimePoint now) {
  implementation_->get_paths().handle_candidate_change(change, now);
}

void Channel::handle_link_update(LinkId id) {
  implementation_->get_paths().handle_link_event(*implementation_->find_link(id));
}

void Channel::handle_link_removal(LinkId id) {
  implementation_->get_paths().remove_local_link(*implementation_->find_link(id));
}

void Channel::handle_pool_map_change() { implementation_->get_paths().remove_departed_relays(); }

void Channel::handle_clock_discontinuity(TimePoint now) {
  implementation_->handle_clock_discontinuity(now);
}

void Channel::add_hint(const SocketAddress& address, std::optional<LinkId> link) {
  implementation_->get_paths().add_hint(address,
                                        link ? implementation_->find_link(*link) : nullptr);
}

void Channel::set_peer_candidates(CandidateSet set, TimePoint now) {
  implementation_->get_paths().set_peer_candidates(std::move(set), now);
}

bool Channel::admit_frame(CallState& call, CallRate::Context context, TimePoint now) {
  return implementation_->admit_frame(call, context, now);
}

void Channel::send_frames(TimePoint now) { implementation_->send_frames(now); }

float Channel::get_share(TimePoint now) const { return implementation_->get_share(now); }

bool Channel::has_unacknowledged_calls() const {
  return implementation_->get_paths().get_announcer().has_new_calls();
}

PeerChannel& Channel::get_file_channel() { return implementation_->get_file_channel(); }

void Channel::set_has_transfers(bool has_transfers) {
  implementation_->set_has_transfers(has_transfers);
}

std::optional<PathId> Channel::find_reverse_path(const IncomingPacket& packet) const {
  if (!packet.source) return std::nullopt;
  const Path* path = implementation_->get_paths().get_table().find_direct_path(
      *implementation_->find_link(packet.link), *packet.source);
  return path == nullptr ? std::nullopt : std::optional(path->id);
}

bool Channel::has_confirmed_path() const { return implementation_->has_confirmed_path(); }

bool Channel::has_confirmed_path_before() const {
  return implementation_->get_paths().get_selector().has_confirmed_path_before();
}

bool Channel::has_sessions() const { return implementation_->get_paths().has_sessions(); }

TimePoint Channel::get_answer_time() const {
  return implementation_->get_paths().get_selector().get_answer_time();
}

TimePoint Channel::get_evidence_time() const {
  return implementation_->get_paths().get_evidence_time();
}

TimePoint Channel::get_recovery_time() const {
  return implementation_->get_paths().get_selector().get_recovery_time();
}

TimePoint Channel::get_hold_time() const { return implementation_->get_hold_time(); }

bool Channel::admit_lookup(TimePoint now) { return implementation_->admit_lookup(now); }

std::vector<PathStatus> Channel::get_path_statuses(TimePoint now) const {
  return implementation_->get_paths().get_path_statuses(now);
}

bool Channel::has_timely_calls() const { return implementation_->has_timely_calls(); }

bool Channel::lacks_timely_path(TimePoint now) const {
  return implementation_->lacks_timely_path(now);
}

bool Channel::lacks_usable_path(TimePoint now) const {
  return implementation_->lacks_usable_path(now);
}

bool Channel::has_lost_mesh_path(TimePoint now) const {
  return implementation_->has_lost_mesh_path(now);
}

}  // namespace roamlink
