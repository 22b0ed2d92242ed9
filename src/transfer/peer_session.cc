#include "transfer/peer_session.h"

#include <algorithm>
#include <cassert>

#include "base/random.h"
#include "crypto/certificate.h"

namespace roamlink {
namespace {

constexpr Duration kMinReconnectBackoff = 500ms;
/// Bounds the time from a peer's return to the resumption of its transfers.
constexpr Duration kMaxReconnectBackoff = 8s;

TransferFailure convert_close_reason(CloseReason reason) {
  if (reason == CloseReason::kRevoked) return TransferFailure::kRevoked;
  return reason == CloseReason::kUnknownPeer ? TransferFailure::kUnknownPeer
                                             : TransferFailure::kPeerUnreachable;
}

}  // namespace

PeerSession::PeerSession(TransferContext& context, TransferTable& table, PeerConnector& connector,
                         std::string_view peer)
    : context_(context),
      table_(table),
      connector_(connector),
      peer_(peer),
      peer_id_(compute_device_id(peer)),
      sender_(context) {}

void PeerSession::reset_backoff() {
  connect_time_ = kDistantPast;
  backoff_ = {};
  is_retry_ = false;
}

void PeerSession::handle_connected(PeerChannel& channel, TimePoint now) {
  if (receiver_) {
    // The connection outlives its keys, and is still retained.
    const bool was_retained = is_retained_;
    handle_closed(CloseReason::kPeerRestarted, now);
    is_retained_ = was_retained;
  }
  reset_backoff();
  receiver_.emplace(context_, table_, channel);
  sender_.handle_connected(channel, now);
}

void PeerSession::handle_closed(CloseReason reason, TimePoint now) {
  if (receiver_) receiver_->handle_disconnected(reason, now);
  receiver_.reset();
  sender_.handle_disconnected(convert_close_reason(reason), now);
  is_retained_ = false;
  is_retry_ = reason != CloseReason::kPeerRestarted && reason != CloseReason::kPeerClose;
  backoff_ = std::clamp(2 * backoff_, kMinReconnectBackoff, kMaxReconnectBackoff);
  connect_time_ = now + generate_jitter(context_.random, backoff_);
}

bool PeerSession::handle_packet(const TransferPacket& packet, TimePoint now) {
  assert(receiver_);
  if (packet.space >= PacketSpace::kFirstFile) {
    const std::optional<FileSegment> segment = decode_file_segment(packet.payload);
    if (segment) receiver_->handle_segment(*segment, packet, now);
    return segment.has_value();
  }
  const std::optional<TransferMessage> message = decode_transfer_message(packet.payload);
  if (!message) return false;
  if (const auto* pause = std::get_if<SenderPause>(&*message))
    sender_.handle_pause(*pause, packet.packet_number, now);
  sender_.handle_message(*message, now);
  receiver_->handle_message(*message, packet, now);
  return true;
}

bool PeerSession::has_work() const {
  return sender_.has_work() || (receiver_ && receiver_->has_work());
}

void PeerSession::advance(TimePoint now) {
  SenderAdmission& admission = context_.admission;
  if (admission.get_state(peer_id_) != SenderAdmission::State::kIdle)
    admission.advance(connector_.get_link_load(), now);
  if (receiver_) receiver_->advance(now);
  if (receiver_ && !receiver_->has_work()) admission.remove_sender(peer_id_);
  sender_.advance(now);
  if (!has_work()) {
    if (std::exchange(is_retained_, false)) connector_.release_peer(peer_id_, now);
  } else if (!is_retained_ && now >= connect_time_) {
    is_retained_ = connector_.retain_peer(peer_, is_retry_, now).has_value();
    if (!is_retained_ && !receiver_) handle_closed(CloseReason::kPeerUnreachable, now);
    if (!is_retained_ && receiver_) connect_time_ = now + kMaxReconnectBackoff;
  }
}

TimePoint PeerSession::get_next_timeout() const {
  return std::min({sender_.get_next_timeout(), receiver_ ? receiver_->get_next_timeout() : kNever,
                   has_work() && !is_retained_ ? connect_time_ : kNever});
}

LinkSet PeerSession::get_used_links(TransferDirection direction, TimePoint now) const {
  if (direction == TransferDirection::kOutgoing) return sender_.get_used_links(now);
  return receiver_ ? receiver_->get_used_links(now) : LinkSet();
}

}  // namespace roamlink
