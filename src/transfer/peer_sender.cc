#include "transfer/peer_sender.h"

#include <algorithm>

#include "base/overloaded.h"

namespace roamlink {
namespace {

/// Preparing takes two fsyncs. With few at a time, a long queue does not delay running transfers.
constexpr std::size_t kMaxPreparingCount = 4;
/// Long enough to connect to a peer that is online.
constexpr Duration kAbortTimeout = 3s;
constexpr Duration kAbortInterval = 200ms;
/// Bounds the time that one `advance` takes from voice to about a millisecond.
constexpr unsigned kMaxPacketsPerAdvance = 256;

}  // namespace

void PeerSender::enqueue_transfer(std::shared_ptr<OutgoingTransfer> transfer) {
  if (paths_) transfer->handle_connected();
  submitted_.push_back(std::move(transfer));
}

void PeerSender::enqueue_abort(TransferFailedEvent event, TimePoint now) {
  aborts_.push_back({std::move(event), now, now + kAbortTimeout});
}

void PeerSender::handle_connected(PeerChannel& channel, TimePoint now) {
  paths_.emplace(context_, channel, now);
  for (const TransferList* list : {&submitted_, &preparing_, &waiting_}) {
    for (const auto& transfer : *list) transfer->handle_connected();
  }
}

void PeerSender::handle_disconnected(TransferFailure reason_if_new, TimePoint now) {
  paths_.reset();
  for (const auto& transfer : active_) transfer->handle_disconnected(reason_if_new, now);
  for (const TransferList* list : {&waiting_, &preparing_, &submitted_}) {
    for (const auto& transfer : *list) transfer->handle_disconnected(reason_if_new, now);
  }
}

void PeerSender::handle_paths_changed() {
  if (paths_) paths_->invalidate_paths();
}

void PeerSender::handle_message(const TransferMessage& message, TimePoint now) {
  const auto dispatch = [&](const auto& body) {
    if (OutgoingTransfer* transfer = find_transfer(body.handle))
      transfer->handle_message(body, now);
  };
  std::visit(
      Overloaded{
          [&](const PacketAcknowledgement& body) { paths_->handle_acknowledgement(body, now); },
          [&](const TransferAcceptance& body) { dispatch(body); },
          [&](const TransferProgress& body) { dispatch(body); },
          [&](const TransferRejection& body) { dispatch(body); },
          [&](const AbortConfirmation& body) {
            finish_aborts([&](const Abort& abort) { return abort.event.transfer == body.id; });
          },
          [](const auto& /*body*/) {}},
      message);
}

OutgoingTransfer* PeerSender::find_transfer(TransferHandle handle) const {
  const auto found = std::ranges::find(active_, handle, &OutgoingTransfer::get_handle);
  return found == active_.end() ? nullptr : found->get();
}

void PeerSender::advance(TimePoint now) {
  advance_queues(now);
  if (paths_ && active_.empty()) paths_->suspend(now);
  if (paths_ && !active_.empty()) {
    paths_->advance(now);
    requeue_lost_segments();
    for (const auto& transfer : active_) {
      if (!transfer->get_handle()) transfer->start_attempt(context_.allocate_handle(), now);
      if (auto message = transfer->poll_message(paths_->get_max_rtt(), now)) {
        paths_->send_message(*message, now);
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
  std::erase_if(active_, dequeue_if_stopped);
  while (!preparing_.empty() && !preparing_.front()->is_preparing()) {
    waiting_.splice(waiting_.end(), preparing_, preparing_.begin());
  }
  for (; !submitted_.empty() && preparing_.size() < kMaxPreparingCount; submitted_.pop_front()) {
    if (dequeue_if_stopped(submitted_.front())) continue;
    preparing_.push_back(submitted_.front());
    preparing_.back()->prepare(now);
  }
  for (; !waiting_.empty() && active_.size() < kMaxActiveTransfersPerPeer; waiting_.pop_front()) {
    if (!dequeue_if_stopped(waiting_.front())) active_.push_back(waiting_.front());
  }
  // A transfer that stopped and was submitted again before it left the queues starts over.
  for (const auto& transfer : active_) {
    if (!transfer->is_prepared()) submitted_.push_front(transfer);
  }
  if (std::erase_if(active_, [](const auto& transfer) { return !transfer->is_prepared(); }) > 0) {
    advance_queues(now);
  }
}

void PeerSender::advance_aborts(TimePoint now) {
  finish_aborts([&](const Abort& abort) { return now >= abort.deadline; });
  for (Abort& abort : aborts_) {
    if (!paths_ || now < abort.send_time) continue;
    paths_->send_message(TransferAbort{abort.event.transfer, abort.event.reason}, now);
    abort.send_time = now + kAbortInterval;
  }
}

void PeerSender::finish_aborts(const std::function<bool(const Abort&)>& is_finished) {
  for (const Abort& abort : aborts_) {
    if (is_finished(abort)) context_.events.emplace_back(abort.event);
  }
  std::erase_if(aborts_, is_finished);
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
  }
}

bool PeerSender::send_next_segment(PathSender& path, TimePoint now) {
  const std::size_t size = path.get_segment_size(now);
  if (size == 0) return false;
  for (std::size_t count = 0; count < active_.size(); ++count) {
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
  for (const auto& transfer : active_) timeout = std::min(timeout, transfer->get_next_timeout());
  for (const Abort& abort : aborts_) {
    timeout = std::min({timeout, abort.deadline, paths_ ? abort.send_time : kNever});
  }
  return timeout;
}

bool PeerSender::has_work() const {
  return !submitted_.empty() || !preparing_.empty() || !waiting_.empty() || !active_.empty() ||
         !aborts_.empty();
}

LinkSet PeerSender::get_used_links(TimePoint now) const {
  return paths_ ? paths_->get_used_links(now) : LinkSet();
}

}  // namespace roamlink
