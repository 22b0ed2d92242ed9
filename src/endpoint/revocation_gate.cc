#include "endpoint/revocation_gate.h"

#include <algorithm>
#include <utility>

#include "call_core/local_links.h"
#include "wire/transfer_messages.h"

namespace roamlink {
namespace {

// A confirmation outlasts a pause of this length, such as a failover or the gap between two files.
constexpr Duration kConfirmationLifetime = 1s;
// A relay has announced a newer map, whose download yields to calls.
constexpr Duration kDownloadTimeout = 30s;
// Without a pool, only a longer pause costs another timeout.
constexpr Duration kTimeoutLifetime = 30s;
// A connection with sessions advances more often than this, unless the process is paused.
constexpr Duration kMaxAdvanceInterval = 8s;
// A challenge, a proof and the repetition of a lost request.
constexpr int kRoundTripCount = 3;
// Divides every timeout, so that it also serves as their timer.
constexpr Duration kRequestInterval = 500ms;
// The sender repeats the others.
constexpr std::size_t kMaxHeldMessageCount = 256;

bool is_from_sender(ByteView payload) {
  const std::optional<TransferMessage> message = decode_transfer_message(payload);
  return message && (std::holds_alternative<TransferOffer>(*message) ||
                     std::holds_alternative<OfferPart>(*message) ||
                     std::holds_alternative<TransferQuery>(*message) ||
                     std::holds_alternative<TransferAbort>(*message));
}

/// Returns the RTT to the pool on the slowest link, or zero if no server has answered.
Duration get_max_pool_rtt(const CoreContext& context) {
  Duration rtt{};
  for (const LocalLink* link : context.links.get_links()) {
    const LinkReachability& reachability = context.directory.get_reachability(link->get_id());
    if (!reachability.server_rtt) continue;
    const Duration last_rtt = reachability.min_server_rtt + reachability.queueing_delay;
    rtt = std::max({rtt, *reachability.server_rtt, last_rtt});
  }
  return rtt;
}

/// Returns how long a check lasts without a confirmation.
Duration get_check_timeout(const CoreContext& context, const PoolMapStatus& map) {
  if (map.is_outdated) return kDownloadTimeout;
  const Duration extension = kRoundTripCount * get_max_pool_rtt(context);
  return std::min(kPoolConfirmationTimeout + extension - extension % kRequestInterval,
                  kDownloadTimeout);
}

}  // namespace

bool RevocationGate::apply_expiry(TimePoint now) {
  const Duration lifetime = state_ == State::kTimedOut ? kTimeoutLifetime : kConfirmationLifetime;
  if (!is_in_use_ && now >= use_time_ + lifetime) state_ = State::kClosed;
  return state_ == State::kConfirmed || state_ == State::kTimedOut;
}

bool RevocationGate::try_open(TimePoint now) {
  const PoolMapStatus map = context_.directory.get_pool_map_status();
  const bool is_checking = state_ == State::kChecking;
  if (!map.is_outdated &&
      map.confirmation_time + kConfirmationLifetime > (is_checking ? check_time_ : now)) {
    state_ = State::kConfirmed;
  } else if (is_checking && now >= check_time_ + get_check_timeout(context_, map)) {
    state_ = State::kTimedOut;
  } else {
    return false;
  }
  use_time_ = now;
  return true;
}

void RevocationGate::handle_release() {
  has_outgoing_transfers_ = is_in_use_ = has_withheld_ = false;
  held_messages_.clear();
}

bool RevocationGate::advance(bool has_confirmed_path, TimePoint now) {
  if (!has_outgoing_transfers_) return false;
  const bool is_reachable = has_confirmed_path || !channel_.get_file_paths(now).empty();
  is_in_use_ &= is_reachable && now - use_time_ <= kMaxAdvanceInterval;
  const bool is_open = apply_expiry(now) || try_open(now);
  is_in_use_ = is_reachable;
  if (is_in_use_) use_time_ = now;
  if (is_open) {
    for (const Bytes& message : std::exchange(held_messages_, {}))
      channel_.send_transfer_control(std::nullopt, message, now);
    return std::exchange(has_withheld_, false);
  }
  has_withheld_ = true;
  if (!is_in_use_) return false;
  if (std::exchange(state_, State::kChecking) == State::kClosed) check_time_ = request_time_ = now;
  if (now >= request_time_) {
    request_time_ = now + kRequestInterval - (now - check_time_) % kRequestInterval;
    context_.directory.request_pool_map_confirmation(now);
  }
  return false;
}

TimePoint RevocationGate::get_next_timeout() const {
  return state_ == State::kChecking && is_in_use_ ? request_time_ : kNever;
}

std::span<const FilePath> RevocationGate::get_file_paths(TimePoint now) {
  // A receiver asks too, for the path of its acknowledgements.
  if (!has_outgoing_transfers_ || apply_expiry(now)) return channel_.get_file_paths(now);
  has_withheld_ = true;
  return {};
}

std::optional<std::uint64_t> RevocationGate::send_file_packet(PathId path, PacketSpace space,
                                                              ByteView header, ByteView data,
                                                              TimePoint now) {
  if (apply_expiry(now)) return channel_.send_file_packet(path, space, header, data, now);
  has_withheld_ = true;
  return std::nullopt;
}

void RevocationGate::send_transfer_control(std::optional<PathId> path, ByteView payload,
                                           TimePoint now) {
  if (!is_from_sender(payload)) return channel_.send_transfer_control(path, payload, now);
  if (!std::exchange(has_outgoing_transfers_, true)) owner_.request_advance();
  if (held_messages_.empty() && apply_expiry(now))
    return channel_.send_transfer_control(path, payload, now);
  Bytes message(payload.begin(), payload.end());
  std::erase(held_messages_, message);
  if (held_messages_.size() < kMaxHeldMessageCount) held_messages_.push_back(std::move(message));
  owner_.request_advance();
}

void RevocationGate::record_file_acknowledgement(PathId path, TimePoint send_time, TimePoint now) {
  use_time_ = std::max(use_time_, send_time);
  channel_.record_file_acknowledgement(path, send_time, now);
}

}  // namespace roamlink
