#include "transfer/peer_receiver.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/overloaded.h"
#include "crypto/certificate.h"
#include "transfer/control_message.h"
#include "transfer/file_names.h"

namespace roamlink {
namespace {

/// Above the sender's limit, because an attempt may linger here after the sender gave it up.
constexpr std::size_t kMaxAttemptCount = 2 * kMaxActiveTransfersPerPeer;
/// The transfers of one peer share this much window. A busy one's window cannot be taken back, so
/// each also has a minimum, which makes 32 MiB in all.
constexpr std::uint64_t kSharedWindow = 24 << 20;
constexpr std::uint64_t kMinWindow = 256 << 10;
/// An attempt without packets is dropped; its sender offers it again if it still exists.
constexpr Duration kAttemptTimeout = 10min;
/// A pause outlasts the loss of two renewals.
constexpr Duration kPauseDuration = 16s;
constexpr Duration kPauseRenewalInterval = 5s;
/// Between two SenderPause messages with which the sender has not complied.
constexpr Duration kPauseRepeatInterval = 250ms;

bool is_allowed_sender(const TransferSettings& settings, std::string_view sender) {
  const auto matches_sender = [name = std::string(sender)](const std::string& pattern) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  };
  return std::ranges::none_of(settings.refused_senders, matches_sender) &&
         (settings.allowed_senders.empty() ||
          std::ranges::any_of(settings.allowed_senders, matches_sender));
}

AbortConfirmation make_abort_confirmation(const TransferRecord& record) {
  const bool is_delivered =
      record.phase == RecordPhase::kCompleted || record.phase == RecordPhase::kConfirmed;
  return {record.id, is_delivered ? std::optional(record.acknowledged) : std::nullopt};
}

}  // namespace

PeerReceiver::PeerReceiver(TransferContext& context, TransferTable& table, PeerChannel& channel)
    : context_(context),
      table_(table),
      channel_(channel),
      peer_(compute_device_id(channel.get_peer_name())),
      inquirer_(context, table, peer_) {}

void PeerReceiver::handle_segment(const FileSegment& segment, const TransferPacket& packet,
                                  TimePoint now) {
  IncomingTransfer* transfer = find_transfer(segment.handle, now);
  if (transfer != nullptr && !transfer->handle_segment(segment, now)) return;
  FileSpace& space = spaces_[packet.space];
  space.tracker.record_packet(packet.packet_number, now);
  space.route = latest_route_ = {packet.arrival_link, segment.sender_link, packet.reverse_path};
  if (!segment.data.empty()) {
    space.data_time = now;
    context_.admission.record_bytes(peer_, granted_size_, now);
    pause_due_time_ = is_paused_ ? pause_send_time_ + kPauseRepeatInterval : kNever;
  }
  // A sender repeats its probe if the acknowledgements are lost, perhaps at a relay that has
  // failed.
  if (std::exchange(space.follows_probe, segment.data.empty()) && space.follows_probe &&
      !packet.reverse_path) {
    const FilePath* path = find_answer_path(space.route, now);
    if (path != nullptr && path->is_relayed) channel_.report_path_timeout(path->id, now);
  }
}

void PeerReceiver::handle_message(const TransferMessage& message, const TransferPacket& packet,
                                  TimePoint now) {
  const auto record_route = [&] {
    latest_route_ = {packet.arrival_link, std::nullopt, packet.reverse_path};
  };
  const bool precedes_abort = packet.packet_number < unrecorded_abort_number_;
  std::visit(Overloaded{[&](const TransferOffer& offer) {
                          record_route();
                          if (!precedes_abort) handle_offer(offer, now);
                        },
                        [&](const TransferQuery& query) {
                          record_route();
                          IncomingTransfer* transfer = find_transfer(query.handle, now);
                          if (transfer != nullptr) return transfer->handle_query(query, now);
                          send_message(TransferRejection{query.handle}, latest_route_, now);
                        },
                        [&](const TransferAbort& abort) {
                          record_route();
                          handle_abort(abort, packet.packet_number, now);
                        },
                        [&](const OfferPart& part) {
                          record_route();
                          if (!precedes_abort) handle_offer_part(part, now);
                        },
                        [&](const RecordQuery& query) {
                          record_route();
                          send_message(answer_record_query(context_, table_, query), latest_route_,
                                       now);
                        },
                        [&](const RecordReply& reply) { inquirer_.handle_reply(reply, now); },
                        [](const auto& /*body*/) {}},
             message);
}

IncomingTransfer* PeerReceiver::find_transfer(TransferHandle handle, TimePoint now) {
  const auto found = attempts_.find(handle);
  if (found == attempts_.end() || found->second.transfer->get_handle() != handle) return nullptr;
  found->second.packet_time = now;
  return found->second.transfer.get();
}

void PeerReceiver::handle_offer(const TransferOffer& offer, TimePoint now) {
  if (IncomingTransfer* transfer = find_transfer(offer.handle, now)) {
    return transfer->handle_repeated_offer();
  }
  std::shared_ptr<StoredTransfer> stored = table_.find_transfer(offer.id);
  auto transfer = std::dynamic_pointer_cast<IncomingTransfer>(stored);
  if (transfer && transfer->has_ended()) stored = transfer = nullptr;
  if (auto error = check_offer(offer, stored.get())) return refuse_offer(offer, *error, now);
  const TransferRecord record = make_record(offer);
  if (!transfer) {
    transfer = std::make_shared<IncomingTransfer>(context_, record, now);
    table_.insert_transfer(transfer);
  }
  if (transfer->get_handle() > offer.handle) return;  // A delayed offer of an earlier attempt.
  if (attempts_.size() >= kMaxAttemptCount) drop_stalest_attempt(now);
  transfer->start_attempt(offer, record.path, now);
  attempts_[offer.handle] = {std::move(transfer), now};
}

/// Its sender has most likely given it up, and otherwise offers it again.
void PeerReceiver::drop_stalest_attempt(TimePoint now) {
  const auto stalest = std::ranges::min_element(
      attempts_, {}, [](const auto& entry) { return entry.second.packet_time; });
  IncomingTransfer& transfer = *stalest->second.transfer;
  if (transfer.get_handle() == stalest->first) {
    transfer.end_attempt(now);
    send_message(TransferRejection{stalest->first}, latest_route_, now);
  }
  attempts_.erase(stalest);
}

void PeerReceiver::handle_offer_part(const OfferPart& part, TimePoint now) {
  TransferOffer offer = part.offer;
  if (name_parts_.size() > kMaxAttemptCount) name_parts_.erase(name_parts_.begin());
  const auto parts = std::span(name_parts_[offer.handle]).first(part.count);
  parts[part.index] = std::exchange(offer.name, {});
  if (std::ranges::any_of(parts, &std::string::empty)) return;
  for (const std::string& text : parts) offer.name += text;
  handle_offer(offer, now);
}

TransferRecord PeerReceiver::make_record(const TransferOffer& offer) const {
  const bool is_stream = offer.kind == TransferKind::kStream;
  return {
      .id = offer.id,
      .direction = TransferDirection::kIncoming,
      .kind = offer.kind,
      .is_size_final = !is_stream,
      .size = is_stream ? 0 : offer.size,
      .peer = std::string(channel_.get_peer_name()),
      .name = offer.name,
      .path = is_stream ? context_.settings.record_directory : context_.settings.receive_directory};
}

std::optional<TransferError> PeerReceiver::check_offer(const TransferOffer& offer,
                                                       const StoredTransfer* stored) const {
  const TransferSettings& settings = context_.settings;
  const bool is_stream = offer.kind == TransferKind::kStream;
  if (stored != nullptr) {
    const TransferRecord& record = stored->get_record();
    if (record.direction != TransferDirection::kIncoming ||
        record.peer != channel_.get_peer_name()) {
      return TransferError{TransferFailure::kRefused, "its id belongs to another transfer"};
    }
    if (record.kind != offer.kind || record.name != offer.name ||
        (!is_stream && record.size != offer.size)) {
      return TransferError{TransferFailure::kSourceChanged};
    }
    if (record.phase >= RecordPhase::kCompleted) return std::nullopt;
  }
  if (stored == nullptr && context_.load_error) {
    // The transfer may be stored, and even delivered.
    return TransferError{context_.is_load_failure_persistent ? TransferFailure::kReceiverIoError
                                                             : TransferFailure::kPeerUnreachable,
                         context_.load_error->message};
  }
  if (!is_allowed_sender(settings, channel_.get_peer_name())) {
    return TransferError{TransferFailure::kRefused, "the sender is not allowed"};
  }
  const bool accepts_kind =
      is_stream ? settings.accepts_streams : !settings.receive_directory.empty();
  // Another Endpoint of this device has accepted the transfer, or will decide on it.
  if (settings.is_temporary || (!accepts_kind && stored != nullptr)) {
    return TransferError{TransferFailure::kPeerUnreachable};
  }
  if (!accepts_kind) return TransferError{TransferFailure::kRefused};
  if (!is_stream && !is_valid_transfer_name(offer.name)) {
    return TransferError{TransferFailure::kInvalidName};
  }
  if (offer.size > settings.max_size_bytes) {
    return TransferError{
        TransferFailure::kSizeLimitExceeded,
        fmt::format("{} bytes; the limit is {}", offer.size, settings.max_size_bytes)};
  }
  if (stored == nullptr && table_.is_full()) {
    return TransferError{TransferFailure::kTooManyTransfers};
  }
  return stored == nullptr ? check_quota(offer) : std::nullopt;
}

std::optional<TransferError> PeerReceiver::check_quota(const TransferOffer& offer) const {
  const TransferSettings& settings = context_.settings;
  const auto entry = context_.sender_usage.find(compute_device_id(channel_.get_peer_name()));
  const SenderUsage usage = entry == context_.sender_usage.end() ? SenderUsage() : entry->second;
  if (usage.transfer_count >= settings.max_transfers_per_sender) {
    return TransferError{
        TransferFailure::kQuotaExceeded,
        fmt::format("the limit is {} transfers", settings.max_transfers_per_sender)};
  }
  const std::uint64_t max_byte_count = settings.max_bytes_per_sender.value_or(
      std::max(kDefaultMaxBytesPerSender, settings.max_size_bytes));
  if (offer.kind == TransferKind::kFile && usage.byte_count + offer.size > max_byte_count) {
    return TransferError{TransferFailure::kQuotaExceeded,
                         fmt::format("{} bytes after {}; the limit is {}", offer.size,
                                     usage.byte_count, max_byte_count)};
  }
  return std::nullopt;
}

void PeerReceiver::refuse_offer(const TransferOffer& offer, const TransferError& error,
                                TimePoint now) {
  send_message(TransferRejection{offer.handle, error.reason, context_.settings.max_size_bytes},
               latest_route_, now);
  if (error.reason == TransferFailure::kPeerUnreachable) return;
  if (std::ranges::find(refused_handles_, offer.handle) != refused_handles_.end()) return;
  if (refused_handles_.size() == kMaxAttemptCount) refused_handles_.erase(refused_handles_.begin());
  refused_handles_.push_back(offer.handle);
  context_.events.raise_event(make_failed_event(make_record(offer), error));
}

void PeerReceiver::handle_abort(const TransferAbort& abort, std::uint64_t packet_number,
                                TimePoint now) {
  const auto transfer = table_.find_transfer<IncomingTransfer>(abort.id);
  if (!transfer && context_.load_error) return;
  if (!transfer || transfer->has_ended()) {
    unrecorded_abort_number_ = std::max(unrecorded_abort_number_, packet_number);
  }
  if (transfer && !transfer->has_ended() &&
      transfer->get_record().peer == channel_.get_peer_name()) {
    if (std::ranges::find(aborted_transfers_, transfer) != aborted_transfers_.end()) return;
    if (transfer->handle_abort(abort.failure, now)) return aborted_transfers_.push_back(transfer);
    return send_message(make_abort_confirmation(transfer->get_record()), latest_route_, now);
  }
  send_message(AbortConfirmation{abort.id}, latest_route_, now);
}

void PeerReceiver::handle_disconnected(CloseReason reason, TimePoint now) {
  for (const auto& [handle, attempt] : attempts_) {
    if (reason == CloseReason::kRevoked) attempt.transfer->handle_revocation();
    attempt.transfer->end_attempt(now);
  }
  attempts_.clear();
}

void PeerReceiver::advance_pause(TimePoint now) {
  const SenderAdmission::State state = context_.admission.get_state(peer_);
  const bool is_waiting = state == SenderAdmission::State::kWaiting;
  if (std::exchange(is_paused_, is_waiting) == is_waiting && now < pause_due_time_) return;
  const Duration duration = is_waiting ? kPauseDuration : Duration{};
  send_message(SenderPause{static_cast<std::uint16_t>(duration / 1ms)}, latest_route_, now);
  pause_send_time_ = now;
  pause_due_time_ = now + (is_waiting ? kPauseRenewalInterval : kPauseRepeatInterval);
  if (state == SenderAdmission::State::kIdle) pause_due_time_ = kNever;
  // A paused sender sends no queries.
  for (auto& [handle, attempt] : attempts_) attempt.packet_time = now;
}

void PeerReceiver::advance(TimePoint now) {
  // The pause precedes the acknowledgement that would open the sender's window.
  advance_pause(now);
  for (auto& [id, space] : spaces_) {
    if (now < space.tracker.get_next_timeout()) continue;
    send_message(space.tracker.take_acknowledgement(id, now), space.route, now);
  }
  advance_attempts(now);
  std::erase_if(aborted_transfers_, [&](const auto& transfer) {
    if (!transfer->has_durable_result()) return false;
    send_message(make_abort_confirmation(transfer->get_record()), latest_route_, now);
    return true;
  });
  if (const auto query = inquirer_.poll_query(now)) {
    send_transfer_message(channel_, std::nullopt, *query, now);
  }
}

void PeerReceiver::advance_attempts(TimePoint now) {
  absl::erase_if(attempts_, [](const auto& entry) {
    return entry.second.transfer->get_handle() != entry.first;
  });
  std::uint64_t granted_size = 0;
  std::size_t busy_count = 0;
  for (const auto& [handle, attempt] : attempts_) {
    granted_size += attempt.transfer->get_granted_size();
    if (!attempt.transfer->is_idle(now)) ++busy_count;
  }
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    IncomingTransfer& transfer = *entry->second.transfer;
    granted_size -= transfer.get_granted_size();
    const std::uint64_t free_size = kSharedWindow - std::min(granted_size, kSharedWindow);
    const std::uint64_t window = transfer.is_idle(now)
                                     ? kMinWindow
                                     : std::clamp(std::min(kSharedWindow / busy_count, free_size),
                                                  kMinWindow, kMaxTransferWindow);
    if (auto message = transfer.advance(window, now)) send_message(*message, latest_route_, now);
    granted_size += transfer.get_granted_size();
    // If the last message is lost, the sender's query is rejected and it repeats its offer.
    const bool has_ended =
        !transfer.is_receiving() || now >= entry->second.packet_time + kAttemptTimeout;
    if (has_ended) transfer.end_attempt(now);
    entry = has_ended ? attempts_.erase(entry) : std::next(entry);
  }
  granted_size_ = granted_size;
}

const FilePath* PeerReceiver::find_answer_path(const ArrivalRoute& route, TimePoint now) {
  const std::span<const FilePath> paths = channel_.get_file_paths(now);
  const auto best = std::ranges::max_element(paths, {}, [&](const FilePath& path) {
    return std::pair(path.local_link == route.local_link, path.remote_link == route.remote_link);
  });
  return best == paths.end() ? nullptr : &*best;
}

/// Answers over the links that the packet just crossed, because the connection's active path may
/// have failed without the receiver's knowledge.
void PeerReceiver::send_message(const TransferMessage& message, const ArrivalRoute& route,
                                TimePoint now) {
  std::optional<PathId> path_id = route.reverse_path;
  if (!path_id) {
    if (const FilePath* path = find_answer_path(route, now)) path_id = path->id;
  }
  send_transfer_message(channel_, path_id, message, now);
}

TimePoint PeerReceiver::get_next_timeout() const {
  TimePoint timeout = std::min(
      {inquirer_.get_next_timeout(), pause_due_time_, context_.admission.get_next_timeout(peer_)});
  for (const auto& [id, space] : spaces_) {
    timeout = std::min(timeout, space.tracker.get_next_timeout());
  }
  for (const auto& [handle, attempt] : attempts_) {
    timeout = std::min(
        {timeout, attempt.transfer->get_next_timeout(), attempt.packet_time + kAttemptTimeout});
  }
  return timeout;
}

LinkSet PeerReceiver::get_used_links(TimePoint now) const {
  LinkSet links;
  for (const auto& [id, space] : spaces_) {
    if (now - space.data_time <= kLinkUsageTime) links.set(to_underlying(space.route.local_link));
  }
  return links;
}

}  // namespace roamlink
