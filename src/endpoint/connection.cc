#include "endpoint/connection.h"

#include <algorithm>
#include <cassert>

#include "endpoint/connection_table.h"

namespace roamlink {
namespace {

// The promised 30 s, and time to recover. An outage can start 7 s after the last answer: one
// renewal interval, and the search for the last relay that works. An outage of 40 s must close the
// call.
constexpr Duration kHoldDuration = 39s;
// A peer that is heard again after this long has as long to answer, once per hold. When a tower
// returns, the recovery of all its phones fills it for seconds, so a hold that ends in such an
// overload is extended too.
constexpr Duration kReturnGrace = 10s;
// No overload extends a hold that has lasted this long.
constexpr Duration kMaxExtendedHold = 60s;
// A connection without sessions keeps its keys this long. Timestamps wrap after twice this time.
constexpr Duration kIdleDuration = 120s;
// A connection whose peer has answered this recently does not become held.
constexpr Duration kMinUnansweredHold = 1s;
// Lookups start when a handshake or a hold has lasted this long, and then back off.
constexpr Duration kFirstLookupDelay = 500ms;
// A hold counts for lookups only after this long, because a peer that has moved announces itself.
constexpr Duration kHoldLookupDelay = 2s;
// An idle peer whose bindings, NAT mappings or gateway are lost binds again only after its next
// keepalive (up to 25 s).
constexpr Duration kRebindDuration = 30s;
// A handshake asks the relays for the peer's certificate at about this interval too.
constexpr Duration kBindingQueryInterval = 2s;
// Outlasts two lost queries.
constexpr Duration kBindingEvidenceDuration = 7s;
// A name that the pool does not know may still be answered by a beacon within this time.
constexpr Duration kUnknownPeerDelay = 2s;
// Spares most frames the lookup of their route.
constexpr Duration kRouteUseInterval = 500ms;

/// Returns false for most calls of a group, which repeats them by itself.
bool awaits_keepalive(const CallState& call) {
  return call.is_connecting() && (!call.member || call.member->keepalive_timeout);
}

}  // namespace

Connection::Connection(const ConnectionContext& context, std::uint32_t serial,
                       std::string peer_name)
    : context_(context),
      serial_(serial),
      peer_name_(std::move(peer_name)),
      peer_(compute_device_id(peer_name_)),
      calls_(serial, peer_name_, context.paths.own_id < peer_, context.events, context.paths.random,
             context.paths.input_clock) {}

Connection::~Connection() = default;

std::optional<std::uint32_t> Connection::get_peer_serial() const {
  if (channel_) return channel_->get_peer_serial();
  return initiator_ ? initiator_->get_peer_serial() : std::nullopt;
}

PeerStatus Connection::get_status(TimePoint now) const {
  PeerStatus status{peer_name_, ConnectionState::kConnecting, handshake_count_};
  for (const CallState& call : calls_.get_calls()) status.calls.push_back(call.id);
  if (!channel_) return status;
  status.paths = channel_->get_path_statuses(now);
  status.time_since_answer = now - channel_->get_evidence_time();
  if (channel_->has_confirmed_path_before()) {
    const bool is_waiting = has_sessions() && is_held(now);
    status.state = is_waiting ? ConnectionState::kHeld : ConnectionState::kConnected;
  }
  return status;
}

Result<CallId> Connection::open_call(const CallOptions& options, TimePoint now) {
  return calls_.open_call(options, now);
}

Result<void> Connection::send_frame(CallState& call, ByteView payload, FrameOptions options,
                                    TimePoint now, RandomSource* rank_source) {
  if (channel_) channel_->prefetch_state();
  frames_.drop_expired_frames(calls_, now);
  return frames_.validate_frame(payload, options).map([&] {
    CallRate::Context context{call.id, call.entry.options, context_.events,
                              rank_source != nullptr ? *rank_source : context_.paths.random};
    if (!channel_) call.rate.report_bitrate(context, kMinimumBitrateShare);
    if (channel_ && !channel_->admit_frame(call, context, now)) {
      call.rate.report_refusal(context);
      ++call.next_sequence;
      ++call.stats.submitted_frame_count;
      ++call.stats.refused_frame_count;
      return;
    }
    frames_.submit_frame(call, payload, options, now);
  });
}

void Connection::flush_call(CallState& call, TimePoint now) {
  call.send_cadence.end_talkspurt();
  if (channel_) channel_->send_frames(now);
}

float Connection::get_share(TimePoint now) const {
  return channel_ ? channel_->get_share(now) : kMinimumBitrateShare;
}

void Connection::set_retained(bool is_retained, bool is_retry) {
  is_retained_ = is_retained;
  is_transfer_retry_ = is_retry;
  if (channel_) channel_->set_has_transfers(is_retained);
  if (gate_ && !is_retained) gate_->handle_release();
}

void Connection::drop_keys() {
  if (initiator_) context_.table.remove_id(initiator_->get_local_id());
  if (channel_) {
    context_.table.remove_id(channel_->get_local_id());
    context_.paths.directory.remove_route(channel_->get_local_id());
    context_.table.remove_reset_token(channel_->get_peer_reset_token());
  }
  initiator_.reset();
  gate_.reset();
  channel_.reset();
  is_confirmed_ = are_keys_suspect_ = false;
  hold_time_ = peer_close_time_ = kNever;
}

void Connection::release_transfers(CloseReason reason, TimePoint now) {
  set_retained(false);
  context_.transfers.handle_peer_closed(peer_, reason, now);
}

void Connection::close(CloseReason reason, TimePoint now) {
  if (channel_ && reason == CloseReason::kLocalClose) channel_->send_close(now);
  calls_.close_calls(reason);
  handle_reset(reason, now);
}

void Connection::handle_revocation(TimePoint now) {
  context_.peers.record_revocation(peer_);
  if (channel_) {
    context_.table.add_revoked_id(channel_->get_local_id());
    handle_reset(CloseReason::kRevoked, now);
    if (!has_sessions()) return;
  }
  drop_keys();
  start_handshake(now);
}

void Connection::handle_reset(CloseReason reason, TimePoint now) {
  calls_.restart_table(reason, now);
  release_transfers(reason, now);
  drop_keys();
}

void Connection::start_handshake(TimePoint now) {
  const ConnectionId local_id = context_.table.generate_id();
  context_.table.add_id(local_id, *this);
  initiator_ = std::make_unique<HandshakeInitiator>(
      context_.paths, context_.keys, context_.pacer, peer_, local_id, [this] { request_advance(); },
      now);
  connect_time_ = now;
  is_peer_unregistered_ = has_version_1_record_ = is_pool_impaired_ = false;
  if (const std::optional<Certificate> certificate = context_.peers.load_certificate(peer_)) {
    initiator_->set_certificate(*certificate, now);
  }
  for (const SocketAddress& address : context_.peers.get_addresses(peer_)) {
    initiator_->add_address(address, std::nullopt, now);
  }
  if (const PeerDirectory::Neighbor* neighbor = context_.peers.find_neighbor(peer_, now)) {
    handle_certificate(neighbor->certificate, now);
    record_local_route(neighbor->route, now);
  }
}

void Connection::add_address(const SocketAddress& address, std::optional<LinkId> link,
                             TimePoint now) {
  if (initiator_) initiator_->add_address(address, link, now);
  if (channel_) channel_->add_hint(address, link);
}

void Connection::record_peer_binding(std::optional<ServerId> relay, TimePoint now) {
  peer_binding_time_ = now;
  if (!initiator_) return;
  initiator_->record_presence(now);
  if (relay) initiator_->prefer_relay(*relay);
}

void Connection::record_local_route(const Route& route, TimePoint now) {
  if (initiator_) initiator_->record_presence(now);
  add_address(route.remote, route.link, now);
}

void Connection::handle_certificate(const Certificate& certificate, TimePoint now) {
  if (!initiator_ || certificate.name != peer_name_) return;
  // The replacement of a revoked phone may stay offline, so no handshake stores its certificate.
  if (!initiator_->get_peer_serial() && context_.peers.is_revoked(peer_))
    context_.peers.store_certificate(peer_, certificate);
  initiator_->set_certificate(certificate, now);
}

void Connection::handle_record(const Result<DirectoryRecord>& record, TimePoint now) {
  is_peer_unregistered_ = !record && record.error().code == ErrorCode::kNotFound;
  is_pool_impaired_ |=
      record ? record->is_stale : !is_peer_unregistered_ && context_.paths.links.has_reached_pool();
  std::optional<CandidateSet> set = record ? decode_candidate_set(record->content) : std::nullopt;
  if (record) has_version_1_record_ = is_from_wire_version_1(record->content);
  if (!set) return;
  if (channel_ && context_.paths.defects.waits_for_registry) {
    channel_->set_peer_candidates(std::move(*set), now);
    return;
  }
  // A search spares the addresses at which an offline peer was, while its relays would reach it.
  if (initiator_ && initiator_->is_searching() && !is_pool_impaired_) return;
  // The record may be from another start of the peer, so its addresses are only hints.
  for (const LinkCandidates& link : set->links) {
    for (const SocketAddress& address : link.reflexive_addresses) {
      if (!link.has_symmetric_nat && !link.is_silent) add_address(address, std::nullopt, now);
    }
  }
}

void Connection::handle_candidate_change(CandidateChange change, TimePoint now) {
  if (channel_) channel_->handle_candidate_change(change, now);
  if (initiator_ && change == CandidateChange::kReachability) initiator_->restart_attempts(now);
}

void Connection::handle_link_update(LinkId link, TimePoint now) {
  if (channel_) channel_->handle_link_update(link);
  if (initiator_) initiator_->restart_attempts(now);
}

void Connection::handle_pool_map_change() {
  if (channel_) channel_->handle_pool_map_change();
}

void Connection::handle_version_mismatch(const std::string& description, TimePoint now) {
  context_.version_error = description;
  calls_.close_calls(CloseReason::kUnsupportedVersion);
  release_transfers(CloseReason::kPeerUnreachable, now);
  drop_keys();
}

bool Connection::handle_response(ByteView noise_message, std::optional<Route> direct_route,
                                 TimePoint now) {
  std::optional<CompletedHandshake> handshake =
      initiator_ ? initiator_->handle_response(noise_message) : std::nullopt;
  if (initiator_ && initiator_->get_mismatch()) {
    handle_version_mismatch(*initiator_->get_mismatch(), now);
    return true;
  }
  if (!handshake) return false;
  handshake->direct_route = direct_route;
  context_.paths.directory.add_route(handshake->local_id, handshake->route_secret, now);
  establish_channel(std::move(*handshake), now);
  return true;
}

void Connection::establish_channel(CompletedHandshake handshake, TimePoint now) {
  context_.peers.store_certificate(peer_, handshake.peer_certificate);
  if (channel_) calls_.restart_table(get_reset_reason(handshake.peer_instance), now);
  peer_instance_ = handshake.peer_instance;
  receive_time_ = now;
  // The transfers may use the old channel until they learn of the new one.
  const Channel::Sessions sessions{peer_name_, calls_, frames_, context_.events, *this};
  Channel channel(context_.paths, peer_, std::move(handshake), sessions, now);
  Channel::Owner& owner = *this;
  auto gate = std::make_unique<RevocationGate>(context_.paths, channel.get_file_channel(), owner);
  context_.transfers.handle_peer_connected(peer_, *gate, now);
  drop_keys();
  gate_ = std::move(gate);
  frames_.forget_transmissions();
  channel_.emplace(std::move(channel));
  channel_->set_has_transfers(is_retained_);
  // From now on, a group's key may reach the peer.
  for (const CallState& call : calls_.get_calls()) {
    if (call.member) context_.events.emplace_back(GroupMemberEvent{call.id});
  }
  context_.table.add_id(channel_->get_local_id(), *this);
  context_.table.add_reset_token(channel_->get_peer_reset_token(), *this);
  for (const SocketAddress& address : context_.peers.get_addresses(peer_)) {
    add_address(address, std::nullopt, now);
  }
}

void Connection::handle_packet(const IncomingPacket& packet, TimePoint now) {
  assert(channel_);
  // After a long suspend, packets that waited in a socket must not revive the connection.
  if (now >= get_expiry_time()) return;
  if (!std::exchange(is_confirmed_, true)) ++handshake_count_;
  if (now - std::exchange(receive_time_, now) >= kReturnGrace &&
      return_time_ < channel_->get_evidence_time())
    return_time_ = now;
  are_keys_suspect_ = false;
  bool is_valid = false;
  if (packet.header.space == PacketSpace::kRealtime) {
    const Channel::PacketResult result = channel_->handle_packet(packet, now);
    if (result == Channel::PacketResult::kClosesConnection) {
      peer_close_time_ = calls_.handle_peer_close(now);
    }
    is_valid = result != Channel::PacketResult::kMalformed;
  } else if (packet.header.has_media == (packet.header.space >= PacketSpace::kFirstFile)) {
    is_valid = context_.transfers.handle_packet(
        peer_,
        {packet.header.space, packet.content.packet_number, packet.content.payload, packet.link,
         channel_->find_reverse_path(packet)},
        now);
  }
  if (!is_valid) ++context_.drops.malformed_count;
}

void Connection::handle_clock_discontinuity(TimePoint now) {
  // The age of every waiting frame is unknown.
  frames_.drop_frames(calls_, now);
  for (CallState& call : calls_.get_calls()) call.reorder_buffer.drop_frames();
  if (channel_) channel_->handle_clock_discontinuity(now);
  if (gate_) gate_->handle_clock_discontinuity();
}

void Connection::request_advance() { context_.table.request_advance(*this); }

bool Connection::is_held(TimePoint now) const {
  return context_.paths.input_clock.get_time(now) >= hold_time_;
}

TimePoint Connection::get_expiry_time() const {
  if (peer_close_time_ != kNever) return peer_close_time_;
  return std::max(
      channel_->get_evidence_time() + (channel_->has_sessions() ? kHoldDuration : kIdleDuration),
      return_time_ + kReturnGrace);
}

TimePoint Connection::repeat_lookup(TimePoint start_time, TimePoint now) {
  if (start_time == kNever) return kNever;
  const auto get_due_time = [&] {
    const Duration backoff =
        context_.paths.defects.waits_for_registry ? Duration{} : lookup_time_ - start_time;
    return std::max(start_time, lookup_time_) + std::max(kFirstLookupDelay, backoff);
  };
  if (now >= get_due_time()) {
    lookup_time_ = now;
    const bool is_naive = context_.paths.defects.waits_for_registry;
    if (is_naive || !channel_ || channel_->admit_lookup(now))
      context_.peers.start_lookup(peer_, !is_naive, now);
  }
  return get_due_time();
}

TimePoint Connection::extend_to_keepalive(TimePoint start_time) {
  const TimePoint timeout =
      std::min(start_time + kRebindDuration, peer_binding_time_ + kBindingEvidenceDuration);
  for (CallState& call : calls_.get_calls()) {
    if (!awaits_keepalive(call)) continue;
    call.close_time = std::max(call.close_time, timeout);
    if (call.member) call.member->keepalive_timeout = timeout;
  }
  return timeout;
}

TimePoint Connection::await_keepalive(TimePoint now) {
  const TimePoint start_time = channel_->get_recovery_time();
  if (start_time == kNever || std::ranges::none_of(calls_.get_calls(), awaits_keepalive))
    return kNever;
  extend_to_keepalive(start_time);
  if (now >= start_time + kRebindDuration) return kNever;
  if (now >= std::max(start_time, binding_query_time_) + kBindingQueryInterval) {
    context_.paths.directory.request_certificate(peer_, /*uses_gateways=*/true, now);
    binding_query_time_ = now;
  }
  return std::max(start_time, binding_query_time_) + kBindingQueryInterval;
}

HandshakeInitiator::Demand Connection::get_handshake_demand() const {
  using enum HandshakeInitiator::Demand;
  HandshakeInitiator::Demand demand = is_retained_ && !is_transfer_retry_ ? kTransfer : kRetry;
  for (const CallState& call : calls_.get_calls()) {
    if (call.member && call.member->is_retry) continue;
    const bool is_emergency = call.entry.options.priority == CallPriority::kEmergency;
    demand = std::min(demand, is_emergency ? kEmergencyCall : kCall);
  }
  return demand;
}

void Connection::close_expired_calls(CloseReason reason, TimePoint now) {
  std::vector<CallId> ids;
  for (const CallState& call : calls_.get_calls()) {
    // A group would take the reason as final, and never invite a replacement.
    if (!call.member && now >= call.close_time) ids.push_back(call.id);
  }
  for (const CallId id : ids) calls_.close_call(id, reason);
}

TimePoint Connection::advance_handshake(TimePoint now) {
  // The wait for the pacer says nothing about the peer.
  connect_time_ = initiator_->get_start_time().value_or(now);
  // Only the pool knows that a revoked peer has no replacement.
  const bool is_unknown = is_peer_unregistered_ && !initiator_->get_peer_serial();
  if (!initiator_->get_peer_serial() && context_.peers.has_seen_revocation(peer_))
    close_expired_calls(CloseReason::kRevoked, now);
  is_pool_impaired_ |= now - context_.paths.links.get_rebind_time() < kRebindDuration;
  const Duration timeout = is_pool_impaired_ ? kRebindDuration + kConnectTimeout : kConnectTimeout;
  // Version 1 answers no initiation of a later one, and an outdated neighbor is sent none.
  const std::optional<std::uint8_t> outdated_version =
      has_version_1_record_ ? 1
                            : context_.paths.directory.find_outdated_version(peer_, connect_time_);
  const TimePoint keepalive_timeout =
      outdated_version ? kDistantPast : extend_to_keepalive(connect_time_);
  const TimePoint failure_time = is_unknown ? connect_time_ + kUnknownPeerDelay
                                            : std::max(connect_time_ + timeout, keepalive_timeout);
  if (is_pool_impaired_) {
    calls_.extend_connect_timeouts(failure_time);
    initiator_->use_all_homes();
  }
  if (now >= failure_time && outdated_version && !is_unknown) {
    handle_version_mismatch(
        describe_version_mismatch("device", peer_name_, {*outdated_version, *outdated_version}),
        now);
    return now;
  }
  if (now >= failure_time) {
    const CloseReason reason =
        context_.peers.is_revoked(peer_) ? CloseReason::kRevoked : CloseReason::kUnknownPeer;
    if (is_unknown) calls_.close_calls(reason);
    release_transfers(is_unknown ? reason : CloseReason::kPeerUnreachable, now);
    // A call that was opened later has its own timeout, and gets a new handshake.
    drop_keys();
    return now;
  }
  // Lookups follow the attempts that the pacer grants, and a search makes only one.
  const bool skips_lookup =
      initiator_->is_waiting() || (initiator_->is_searching() && lookup_time_ > connect_time_);
  const TimePoint lookup_time = skips_lookup ? kNever : repeat_lookup(connect_time_, now);
  initiator_->advance(get_handshake_demand(), now);
  return std::min({failure_time, initiator_->get_next_timeout(), lookup_time});
}

TimePoint Connection::advance_channel(TimePoint now) {
  const TimePoint evidence_time = channel_->get_evidence_time();
  if (now >= get_expiry_time() && now < evidence_time + kMaxExtendedHold &&
      context_.paths.links.has_overloaded_return(evidence_time, now)) {
    return_time_ = now;
  }
  if (now >= get_expiry_time()) {
    const bool is_closed = peer_close_time_ != kNever;
    handle_reset(is_closed ? CloseReason::kPeerClose : CloseReason::kHoldExpired, now);
    return now;
  }
  const bool has_new_paths = channel_->advance(now);
  if (!channel_->can_defer_advance() && now - route_use_time_ >= kRouteUseInterval) {
    context_.paths.directory.record_route_use(channel_->get_local_id(), now);
    route_use_time_ = now;
  }
  if (gate_->advance(channel_->has_confirmed_path(), now) || has_new_paths)
    context_.transfers.handle_paths_changed(peer_, now);
  // A member that has the call would take its timeout for a hang-up.
  calls_.extend_member_timeouts(get_expiry_time());
  // The reported state does not flap with the RTT of the paths that a recovery tries.
  if (!is_held(now) || channel_->has_confirmed_path()) {
    hold_time_ = has_sessions() ? channel_->get_hold_time() : kNever;
    // Behind a long queue, the peer answers although no path is confirmed in time.
    hold_time_ = std::max(hold_time_, channel_->get_answer_time() + kMinUnansweredHold);
  }
  const TimePoint lookup_start_time =
      context_.paths.defects.waits_for_registry
          ? channel_->get_recovery_time()
          : (hold_time_ == kNever ? kNever : hold_time_ + kHoldLookupDelay);
  return std::min({get_expiry_time(), channel_->get_next_timeout(), await_keepalive(now),
                   gate_->get_next_timeout(), is_held(now) ? kNever : hold_time_,
                   has_sessions() ? repeat_lookup(lookup_start_time, now) : kNever});
}

TimePoint Connection::advance(TimePoint now) {
  if (context_.paths.directory.is_revoked() && (channel_ || has_sessions())) {
    close(CloseReason::kRevoked, now);
  }
  // The peer may have lost these keys without being able to say so. Until its hold has expired,
  // they are still needed to tell it which calls have closed.
  if (are_keys_suspect_ && now - receive_time_ >= kHoldDuration && !channel_->has_sessions())
    handle_reset(CloseReason::kHoldExpired, now);
  if (!channel_ && !initiator_ && has_sessions()) start_handshake(now);
  TimePoint timeout = kNever;
  if (channel_) {
    timeout = advance_channel(now);
    if (channel_) timeout = context_.paths.input_clock.defer_timeout(timeout, now);
  } else if (initiator_ && has_sessions()) {
    timeout = advance_handshake(now);
  } else {
    drop_keys();
  }
  if (needs_path(now)) {
    context_.gateway.seek_member(peer_, channel_ && channel_->has_lost_mesh_path(now), now);
  }
  // A call that closes here changes the call list, which the next advance announces.
  const bool has_confirmed_path = channel_ && channel_->has_confirmed_path();
  if (calls_.advance(has_confirmed_path, is_held(now), now)) {
    are_keys_suspect_ |= channel_ && !has_confirmed_path && !has_sessions();
    return now;
  }
  return std::min(timeout, calls_.get_next_timeout());
}

}  // namespace roamlink
