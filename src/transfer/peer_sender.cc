#include "transfer/peer_sender.h"

#include <algorithm>
#include <cassert>
#include <limits>
#include <ranges>

#include "base/overloaded.h"

namespace roamlink {
namespace {

/// With few at a time, a long queue that resumes does not delay new submissions.
constexpr std::size_t kMaxPreparingCount = 4;
/// Long enough to connect to a peer that is online.
constexpr Duration kAbortTimeout = 3s;
constexpr Duration kAbortInterval = 200ms;
constexpr Duration kLateAbortInterval = 2s;
/// Bounds the time that one `advance` takes from voice to about a millisecond.
constexpr unsigned kMaxPacketsPerAdvance = 256;

/// Returns the first directory of the name, "" without one, and "/" for a stream. Transfers with
/// one destination most likely share a mount at the receiver.
std::string get_destination(const OutgoingTransfer& transfer) {
  const TransferRecord& record = transfer.get_record();
  if (record.kind == TransferKind::kStream) return "/";
  const std::size_t slash_index = record.name.find('/');
  return record.name.substr(0, slash_index == std::string::npos ? 0 : slash_index);
}

bool is_progress_query(const TransferMessage& message) {
  const auto* query = std::get_if<TransferQuery>(&message);
  return query != nullptr && !query->final_digest;
}

}  // namespace

void PeerSender::submit_transfer(const std::shared_ptr<OutgoingTransfer>& transfer, TimePoint now) {
  if (transfer->submit()) {
    queue_.emplace(end_index_++, transfer);
  } else if (outage_) {
    transfer->handle_disconnected(TransferFailure::kPeerUnreachable, now);
  }
}

void PeerSender::enqueue_abort(PendingAbort abort, TimePoint now) {
  abort_deadlines_.emplace_back(now + kAbortTimeout, abort.transfer);
  aborts_.push_back({std::move(abort.transfer), abort.reason, now, now + kAbortTimeout});
}

void PeerSender::handle_connected(PeerChannel& channel, TimePoint now) {
  paths_.emplace(context_, channel, now);
  outage_.reset();
  has_connected_ = true;
}

void PeerSender::handle_disconnected(TransferFailure reason, TimePoint now) {
  if (paths_ && reason == TransferFailure::kRevoked) {
    // The transfers of which the revoked phone has nothing wait for the next lookup, which may find
    // a replacement.
    for (const auto& transfer : active_) {
      const TransferRecord& record = transfer->get_record();
      if (record.acknowledged.size > 0 || record.may_be_delivered)
        transfer->handle_disconnected(reason, now);
    }
    discard_aborts(now);
    reason = TransferFailure::kPeerUnreachable;
  }
  paths_.reset();
  if (reason == TransferFailure::kUnknownPeer && has_connected_) {
    reason = TransferFailure::kPeerUnreachable;
  }
  for (const auto& transfer : active_) transfer->handle_disconnected(reason, now);
  for (const auto& stream : preempted_streams_) stream->handle_disconnected(reason, now);
  if (reason == TransferFailure::kRevoked) discard_aborts(now);
  if (reason != TransferFailure::kPeerUnreachable) {
    outage_ = {reason, 0, end_index_};
  } else if (!outage_) {  // A final reason ends only after the whole queue has been notified.
    outage_ = {reason, 0, std::numeric_limits<std::uint64_t>::max()};
  }
}

void PeerSender::discard_aborts(TimePoint now) {
  for (const Abort& abort : std::exchange(aborts_, {})) abort.transfer->discard_abort(now);
}

void PeerSender::handle_paths_changed() {
  if (paths_) paths_->invalidate_paths();
}

void PeerSender::handle_pause(const SenderPause& pause, std::uint64_t packet_number,
                              TimePoint now) {
  assert(paths_);
  paths_->handle_pause(std::chrono::milliseconds(pause.duration_ms), packet_number, now);
}

void PeerSender::handle_message(const TransferMessage& message, TimePoint now) {
  assert(paths_);
  const auto dispatch = [&](const auto& body) {
    if (OutgoingTransfer* transfer = find_transfer(body.handle))
      transfer->handle_message(body, now);
  };
  std::visit(Overloaded{[&](const PacketAcknowledgement& body) {
                          paths_->handle_acknowledgement(body, now);
                        },
                        [&](const TransferAcceptance& body) { dispatch(body); },
                        [&](const TransferProgress& body) { dispatch(body); },
                        [&](const TransferRejection& body) { dispatch(body); },
                        [&](const AbortConfirmation& body) { confirm_abort(body, now); },
                        [](const auto& /*body*/) {}},
             message);
}

OutgoingTransfer* PeerSender::find_transfer(TransferHandle handle) const {
  const auto found = std::ranges::find(active_, handle, &OutgoingTransfer::get_handle);
  return found == active_.end() ? nullptr : found->get();
}

void PeerSender::advance(TimePoint now) {
  const bool is_step_due = step_time_ == kNever || now >= step_time_;
  if (is_step_due) step_time_ = kNever;
  if (is_step_due && outage_) notify_queue(now);
  advance_queues(now);
  if (paths_ && active_.empty()) paths_->suspend(now);
  if (paths_ && !active_.empty()) {
    paths_->advance(now);
    requeue_lost_segments();
    for (const auto& transfer : active_) {
      if (transfer->is_attempt_due(now)) transfer->start_attempt(context_.allocate_handle(), now);
      auto message = transfer->poll_message(paths_->get_max_rtt(), now);
      if (message && !(paths_->is_paused(now) && is_progress_query(*message))) {
        for (const TransferMessage& part : split_message(std::move(*message))) {
          paths_->send_message(part, now);
        }
      }
    }
    send_segments(now);
    for (const auto& transfer : active_) transfer->read_ahead(now);
  }
  advance_aborts(now);
}

void PeerSender::advance_queues(TimePoint now) {
  const auto dequeue_if_stopped = [](const auto& transfer) {
    if (!transfer->is_running()) transfer->mark_dequeued();
    return !transfer->is_running();
  };
  for (const auto& transfer : active_) {
    if (transfer->needs_abort()) reserved_slots_.push_back({transfer, now + kAbortTimeout});
  }
  std::erase_if(reserved_slots_, [&](const ReservedSlot& slot) {
    return !slot.transfer->needs_abort() || now >= slot.deadline;
  });
  std::erase_if(active_, dequeue_if_stopped);
  std::erase_if(preempted_streams_, dequeue_if_stopped);
  resume_busy_streams(now);
  std::erase_if(preparing_indices_, [&](std::uint64_t index) {
    const auto entry = queue_.find(index);
    if (entry == queue_.end()) return true;
    if (entry->second->is_preparing()) return false;
    if (dequeue_if_stopped(entry->second)) queue_.erase(entry);
    return true;
  });
  std::size_t stopped_count = 0;
  const auto can_continue = [&] {
    if (stopped_count == kBulkStepSize) step_time_ = std::min(step_time_, now + kBulkStepInterval);
    return stopped_count < kBulkStepSize;
  };
  for (auto entry = queue_.lower_bound(unprepared_index_);
       entry != queue_.end() && preparing_indices_.size() < kMaxPreparingCount && can_continue();) {
    unprepared_index_ = entry->first + 1;
    if (dequeue_if_stopped(entry->second)) {
      entry = queue_.erase(entry);
      ++stopped_count;
      continue;
    }
    if (entry->second->needs_preparation()) entry->second->prepare(now);
    if (entry->second->is_preparing()) preparing_indices_.push_back(entry->first);
    ++entry;
  }
  // A final reason applies to the queue as a whole, so no transfer may leave it unnotified.
  const bool is_failing = outage_ && outage_->reason != TransferFailure::kPeerUnreachable;
  while (!is_failing && !queue_.empty() && can_continue()) {
    const auto& [index, transfer] = *queue_.begin();
    if (index >= unprepared_index_ || transfer->is_preparing() || !obtain_slot(now)) break;
    if (dequeue_if_stopped(transfer)) {
      ++stopped_count;
    } else {
      active_.push_back(transfer);
    }
    queue_.erase(queue_.begin());
  }
  if (paths_ && active_.size() == kMaxActiveTransfersPerPeer) replace_waiting_transfers(now);
  while (queue_.empty() && !preempted_streams_.empty() &&
         active_.size() < kMaxActiveTransfersPerPeer) {
    active_.push_back(std::move(preempted_streams_.back()));
    preempted_streams_.pop_back();
  }
  for (const auto& transfer : active_) {
    // A transfer that stopped and was submitted again before it left the queue starts over.
    if (transfer->needs_preparation()) transfer->prepare(now);
    if (outage_) transfer->handle_disconnected(TransferFailure::kPeerUnreachable, now);
  }
}

void PeerSender::replace_waiting_transfers(TimePoint now) {
  DestinationCounts counts;
  for (const auto& transfer : active_) {
    if (transfer->is_awaiting_mount()) ++counts[get_destination(*transfer)];
  }
  if (!std::ranges::includes(std::views::keys(counts), std::views::keys(waiting_counts_))) {
    unscanned_index_ = 0;
  }
  waiting_counts_ = std::move(counts);
  if (waiting_counts_.empty()) return;
  // One transfer of each destination stays, so that its offers show when the receiver is ready.
  const auto is_replaceable = [this](const auto& transfer) {
    return transfer->is_awaiting_mount() && !transfer->get_handle() &&
           waiting_counts_[get_destination(*transfer)] > 1;
  };
  for (std::size_t count = 0; count < kBulkStepSize; ++count) {
    const auto entry = queue_.lower_bound(unscanned_index_);
    if (entry == queue_.end()) return;
    const auto [index, transfer] = *entry;
    if (index >= unprepared_index_ || transfer->is_preparing()) return;
    if (transfer->is_running() && !waiting_counts_.contains(get_destination(*transfer))) {
      const auto slot = std::find_if(active_.rbegin(), active_.rend(), is_replaceable);
      if (slot == active_.rend()) return;
      --waiting_counts_[get_destination(**slot)];
      queue_.erase(entry);
      queue_.emplace(--first_index_, std::exchange(*slot, transfer));
    }
    unscanned_index_ = index + 1;
  }
  step_time_ = std::min(step_time_, now + kBulkStepInterval);
}

bool PeerSender::preempt_idle_stream(TimePoint now) {
  const auto oldest = std::ranges::min_element(active_, {}, [&](const auto& transfer) {
    return transfer->is_preemptible(now) ? transfer->get_activity_time() : kNever;
  });
  if (oldest == active_.end() || !(*oldest)->is_preemptible(now)) return false;
  (*oldest)->end_attempt(now);
  preempted_streams_.push_back(std::move(*oldest));
  active_.erase(oldest);
  return true;
}

void PeerSender::resume_busy_streams(TimePoint now) {
  for (std::size_t index = 0; index < preempted_streams_.size();) {
    if (preempted_streams_[index]->is_idle_stream()) {
      ++index;
      continue;
    }
    if (active_.size() >= kMaxActiveTransfersPerPeer && !preempt_idle_stream(now)) return;
    active_.push_back(std::move(preempted_streams_[index]));
    preempted_streams_.erase(preempted_streams_.begin() + static_cast<std::ptrdiff_t>(index));
  }
}

bool PeerSender::obtain_slot(TimePoint now) {
  const auto is_stream = [](const auto& transfer) {
    return transfer->get_record().kind == TransferKind::kStream;
  };
  if (active_.size() < kMaxActiveTransfersPerPeer) {
    return active_.size() + reserved_slots_.size() < kMaxActiveTransfersPerPeer;
  }
  return std::ranges::all_of(active_, is_stream) && preempt_idle_stream(now);
}

void PeerSender::notify_queue(TimePoint now) {
  Outage& outage = *outage_;
  const bool is_final = outage.reason != TransferFailure::kPeerUnreachable;
  auto entry = queue_.lower_bound(outage.next_index);
  for (std::size_t count = 0; entry != queue_.end() && entry->first < outage.end_index; ++count) {
    OutgoingTransfer& transfer = *entry->second;
    // A transfer reports that it waits only once it is stored.
    if (!is_final && (entry->first >= unprepared_index_ || transfer.is_preparing())) return;
    if (count == kBulkStepSize) {
      step_time_ = now + kBulkStepInterval;
      return;
    }
    outage.next_index = entry->first + 1;
    transfer.handle_disconnected(outage.reason, now);
    if (transfer.is_running()) {
      ++entry;
    } else {
      transfer.mark_dequeued();
      entry = queue_.erase(entry);
    }
  }
  if (is_final) outage_.reset();
}

void PeerSender::advance_aborts(TimePoint now) {
  for (; !abort_deadlines_.empty() && now >= abort_deadlines_.front().first;
       abort_deadlines_.pop_front()) {
    const auto transfer = abort_deadlines_.front().second.lock();
    if (transfer) transfer->handle_abort_timeout(now);
  }
  // The later ones wait, so that cancelling a long queue sends no burst.
  for (std::size_t index = 0; index < get_sendable_abort_count();) {
    Abort& abort = aborts_[index];
    const bool is_late = now >= abort.deadline;
    if (abort.transfer->is_running() || (is_late && !abort.transfer->needs_abort())) {
      aborts_.erase(aborts_.begin() + static_cast<std::ptrdiff_t>(index));
      continue;
    }
    ++index;
    if (!paths_ || now < abort.send_time) continue;
    paths_->send_message(TransferAbort{abort.transfer->get_record().id, abort.reason}, now);
    abort.send_time = now + (is_late ? kLateAbortInterval : kAbortInterval);
  }
}

std::size_t PeerSender::get_sendable_abort_count() const {
  return std::min(aborts_.size(), kMaxActiveTransfersPerPeer);
}

void PeerSender::confirm_abort(const AbortConfirmation& confirmation, TimePoint now) {
  const auto end = aborts_.begin() + static_cast<std::ptrdiff_t>(get_sendable_abort_count());
  const auto found =
      std::ranges::find(aborts_.begin(), end, confirmation.id,
                        [](const Abort& abort) { return abort.transfer->get_record().id; });
  if (found == end) return;
  // The confirmation of an earlier failure says nothing about a later one.
  if (found->reason == found->transfer->get_record().failure) {
    found->transfer->handle_abort_confirmation(confirmation.delivered, now);
  }
  aborts_.erase(found);
}

void PeerSender::requeue_lost_segments() {
  for (const LostSegment& segment : paths_->take_lost_segments()) {
    if (auto* transfer = find_transfer(segment.handle)) transfer->mark_lost(segment.range);
  }
}

void PeerSender::send_segments(TimePoint now) {
  for (PathSender* path : paths_->get_selected_paths()) {
    unsigned packet_count = 0;
    while (packet_count < kMaxPacketsPerAdvance && send_next_segment(*path, now)) ++packet_count;
    paths_->share_trickle(*path);
  }
}

bool PeerSender::send_next_segment(PathSender& path, TimePoint now) {
  const std::size_t size = path.get_segment_size(now);
  if (size == 0) return false;
  for (std::size_t count = 0; count < active_.size() && !paths_->is_paused(now); ++count) {
    OutgoingTransfer& transfer = *active_[next_active_index_++ % active_.size()];
    const SendBuffer::Segment segment = transfer.take_segment(size);
    if (segment.data.empty()) continue;
    if (path.send_segment(*transfer.get_handle(), segment.offset, segment.data, now)) return true;
    requeue_lost_segments();
    break;
  }
  path.mark_application_limited(now);
  return false;
}

TimePoint PeerSender::get_next_timeout() const {
  TimePoint timeout = paths_ && !active_.empty() ? paths_->get_next_timeout() : kNever;
  timeout = std::min(timeout, step_time_);
  if (!reserved_slots_.empty()) timeout = std::min(timeout, reserved_slots_.front().deadline);
  for (const auto& transfer : active_) timeout = std::min(timeout, transfer->get_next_timeout());
  for (std::size_t index = 0; paths_ && index < get_sendable_abort_count(); ++index) {
    timeout = std::min(timeout, aborts_[index].send_time);
  }
  return abort_deadlines_.empty() ? timeout : std::min(timeout, abort_deadlines_.front().first);
}

bool PeerSender::has_work() const {
  return !queue_.empty() || !active_.empty() || !aborts_.empty();
}

LinkSet PeerSender::get_used_links(TimePoint now) const {
  return paths_ ? paths_->get_used_links(now) : LinkSet();
}

}  // namespace roamlink
