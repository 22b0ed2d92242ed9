#include "transfer/transfer_event_queue.h"

#include <algorithm>

namespace roamlink {
namespace {

std::pair<TransferId, std::size_t> make_key(const TransferEvent& event) {
  return {std::visit([](const auto& alternative) { return alternative.transfer; }, event),
          event.index()};
}

}  // namespace

void TransferEventQueue::raise_event(TransferEvent event) {
  const auto key = make_key(event);
  const bool is_writable = std::holds_alternative<StreamWritableEvent>(event);
  if (const auto queued =
          is_writable ? indexed_events_.extract(key) : decltype(indexed_events_)::node_type()) {
    events_.erase(queued.mapped());
  }
  const bool is_indexed = is_writable || std::holds_alternative<TransferCompletedEvent>(event);
  events_.push_back(std::move(event));
  if (is_indexed) indexed_events_[key] = std::prev(events_.end());
}

void TransferEventQueue::raise_stored_failure(const StoredFailure& failure) {
  add_failure(failure, FailureState::kRaised);
}

void TransferEventQueue::restore_failure(const StoredFailure& failure, bool is_raised) {
  latest_sequence_ = std::max(latest_sequence_, failure.sequence);
  add_failure(failure, is_raised ? FailureState::kRestored : FailureState::kDeferred);
}

void TransferEventQueue::add_failure(const StoredFailure& failure, FailureState state) {
  if (state != FailureState::kDeferred) events_.emplace_back(failure.event);
  // This bounds the database of an application that takes no events.
  if (untaken_failures_.size() >= kMaxStoredTransferCount) {
    obsolete_failures_.emplace_back(failure.event.transfer, failure.sequence);
    return;
  }
  untaken_failures_.emplace(failure.event.transfer,
                            UntakenFailure{failure.sequence, failure.event.message, state});
}

void TransferEventQueue::withdraw_completion(TransferId id) {
  if (const auto queued = indexed_events_.extract(make_key(TransferCompletedEvent{id}))) {
    events_.erase(queued.mapped());
  }
}

void TransferEventQueue::withdraw_earlier_failures(TransferId id) {
  for (auto [entry, end] = untaken_failures_.equal_range(id); entry != end;) {
    UntakenFailure& failure = entry->second;
    if (failure.state == FailureState::kRestored || !is_queued(failure.state)) {
      obsolete_failures_.emplace_back(id, failure.sequence);
    }
    if (failure.state == FailureState::kRestored) failure.state = FailureState::kWithdrawn;
    entry = is_queued(failure.state) ? std::next(entry) : untaken_failures_.erase(entry);
  }
}

std::optional<TransferEvent> TransferEventQueue::poll_event() {
  if (events_.empty()) return std::nullopt;
  const auto entry = indexed_events_.find(make_key(events_.front()));
  if (entry != indexed_events_.end() && entry->second == events_.begin()) {
    indexed_events_.erase(entry);
  }
  TransferEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

bool TransferEventQueue::take_failure(const TransferFailedEvent& event) {
  const auto [begin, end] = untaken_failures_.equal_range(event.transfer);
  const auto entry = std::find_if(begin, end, [&](const auto& untaken) {
    return is_queued(untaken.second.state) && untaken.second.message == event.message;
  });
  if (entry == end) return true;
  if (entry->second.state == FailureState::kWithdrawn) {
    untaken_failures_.erase(entry);
    return false;
  }
  entry->second.state = FailureState::kTaken;
  if (!keeps_taken_failures_) confirm_failure(event.transfer, event.message);
  return true;
}

void TransferEventQueue::confirm_failure(TransferId id, std::string_view message) {
  const auto [begin, end] = untaken_failures_.equal_range(id);
  const auto entry = std::find_if(begin, end, [&](const auto& untaken) {
    return untaken.second.state == FailureState::kTaken && untaken.second.message == message;
  });
  if (entry == end) return;
  obsolete_failures_.emplace_back(id, entry->second.sequence);
  untaken_failures_.erase(entry);
}

}  // namespace roamlink
