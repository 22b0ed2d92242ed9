#include "platform/driver/event_queue.h"

namespace roamlink {
namespace {

TransferId get_transfer_id(const TransferEvent& event) {
  return std::visit([](const auto& alternative) { return alternative.transfer; }, event);
}

TransferProgressEvent* find_progress(Event& event) {
  return std::get_if<TransferProgressEvent>(std::get_if<TransferEvent>(&event));
}

StreamWritableEvent* find_writable(Event& event) {
  return std::get_if<StreamWritableEvent>(std::get_if<TransferEvent>(&event));
}

const TransferCompletedEvent* find_completion(const Event& event) {
  return std::get_if<TransferCompletedEvent>(std::get_if<TransferEvent>(&event));
}

}  // namespace

void BlockingEventQueue::push_event(Event event) {
  {
    const std::scoped_lock lock(mutex_);
    if (coalesce_event(event)) return;
    if (events_.size() == kMaxEventCount) take_oldest_event();
    if (events_.empty() && uses_notification_) notification_.set();
    if (TransferProgressEvent* progress = find_progress(events_.emplace_back(std::move(event)))) {
      progress_events_[progress->transfer] = progress;
    } else if (StreamWritableEvent* writable = find_writable(events_.back())) {
      writable_events_[writable->transfer] = writable;
    } else if (const TransferCompletedEvent* completion = find_completion(events_.back())) {
      completion_events_[completion->transfer] = completion;
      drop_withdrawn_events();
    }
  }
  has_event_.notify_one();
}

bool BlockingEventQueue::coalesce_event(const Event& event) {
  if (const auto* frame_event = std::get_if<FrameReadyEvent>(&event)) {
    return !calls_with_frame_event_.insert(frame_event->call).second;
  }
  const auto* const transfer_event = std::get_if<TransferEvent>(&event);
  if (transfer_event == nullptr) return false;
  if (const auto* writable = std::get_if<StreamWritableEvent>(transfer_event)) {
    if (const auto queued = writable_events_.find(writable->transfer);
        queued != writable_events_.end()) {
      *queued->second = *writable;
      return true;
    }
  } else if (std::holds_alternative<TransferFailedEvent>(*transfer_event)) {
    // The event of a reopened stream must not overtake its failure.
    writable_events_.erase(get_transfer_id(*transfer_event));
  }
  const auto queued = progress_events_.find(get_transfer_id(*transfer_event));
  if (queued == progress_events_.end()) return false;
  if (const auto* progress = std::get_if<TransferProgressEvent>(transfer_event)) {
    *queued->second = *progress;
    return true;
  }
  progress_events_.erase(queued);  // Later progress must not overtake this event.
  return false;
}

std::optional<Event> BlockingEventQueue::pop_event(Duration timeout) {
  std::unique_lock lock(mutex_);
  wait_with_timeout(has_event_, lock, timeout, [this] { return !events_.empty() || is_closed_; });
  if (events_.empty()) return std::nullopt;
  return take_oldest_event();
}

Event BlockingEventQueue::take_oldest_event() {
  if (const auto* frame_event = std::get_if<FrameReadyEvent>(&events_.front())) {
    calls_with_frame_event_.erase(frame_event->call);
  } else if (const TransferProgressEvent* progress = find_progress(events_.front())) {
    const auto queued = progress_events_.find(progress->transfer);
    if (queued != progress_events_.end() && queued->second == progress) {
      progress_events_.erase(queued);
    }
  } else if (const StreamWritableEvent* writable = find_writable(events_.front())) {
    const auto queued = writable_events_.find(writable->transfer);
    if (queued != writable_events_.end() && queued->second == writable)
      writable_events_.erase(queued);
  } else if (const TransferCompletedEvent* completion = find_completion(events_.front())) {
    completion_events_.erase(completion->transfer);
    withdrawn_transfers_.erase(completion->transfer);
  } else if (const auto* failure =
                 std::get_if<TransferFailedEvent>(std::get_if<TransferEvent>(&events_.front()))) {
    withdrawn_transfers_.erase(failure->transfer);
  }
  Event event = std::move(events_.front());
  events_.pop_front();
  drop_withdrawn_events();
  return event;
}

void BlockingEventQueue::withdraw_completion(TransferId transfer) {
  const std::scoped_lock lock(mutex_);
  if (completion_events_.erase(transfer) == 0) return;
  withdrawn_transfers_.insert(transfer);
  drop_withdrawn_events();
}

bool BlockingEventQueue::has_repeated_completion(TransferId transfer) {
  const std::scoped_lock lock(mutex_);
  return withdrawn_transfers_.contains(transfer) && completion_events_.contains(transfer);
}

void BlockingEventQueue::drop_withdrawn_events() {
  for (; !events_.empty(); events_.pop_front()) {
    const TransferCompletedEvent* completion = find_completion(events_.front());
    if (completion == nullptr) return;
    const auto queued = completion_events_.find(completion->transfer);
    if (queued != completion_events_.end() && queued->second == completion) return;
  }
  if (uses_notification_) notification_.clear();
}

void BlockingEventQueue::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  has_event_.notify_all();
}

int BlockingEventQueue::get_descriptor() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(uses_notification_, true) && !events_.empty()) notification_.set();
  return notification_.get_descriptor();
}

}  // namespace roamlink
