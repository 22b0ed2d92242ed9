#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "platform/io/event_loop.h"
#include "roamlink/events.h"

namespace roamlink {

/// Waits for `predicate` like `wait_for`, and accepts timeouts up to `Duration::max()`.
template <typename Condition, typename Lock, typename Predicate>
void wait_with_timeout(Condition& condition, Lock& lock, Duration timeout, Predicate predicate) {
  constexpr Duration kMaxTimeout = std::chrono::years(100);  // Adding more to a clock overflows.
  if (!predicate() && timeout > Duration::zero()) {
    condition.wait_for(lock, std::min(timeout, kMaxTimeout), predicate);
  }
}

/// Carries events to the application's threads. Thread-safe.
///
/// Events that repeat with every packet are coalesced, so an application that ignores events needs
/// memory only in proportion to its sessions.
class BlockingEventQueue {
 public:
  /// Beyond this the oldest event is dropped. It exceeds one event per stored transfer.
  static constexpr std::size_t kMaxEventCount = 1 << 20;

  void push_event(Event event);
  /// Waits up to `timeout` while the queue is empty and not closed.
  [[nodiscard]] std::optional<Event> pop_event(Duration timeout);
  /// Removes the TransferCompletedEvent of `transfer`, if one is queued.
  void withdraw_completion(TransferId transfer);
  /// Returns whether a TransferCompletedEvent of `transfer` is queued, and the previous one was
  /// withdrawn.
  [[nodiscard]] bool has_repeated_completion(TransferId transfer);
  /// Ends all waits. Queued events remain available.
  void close();
  /// Returns a descriptor that is readable while the queue has an event.
  [[nodiscard]] int get_descriptor();

 private:
  /// Returns true if a queued event now stands for `event` too.
  bool coalesce_event(const Event& event);
  Event take_oldest_event();
  /// Keeps the front of the queue free of withdrawn events.
  void drop_withdrawn_events();

  std::mutex mutex_;
  std::condition_variable has_event_;
  std::deque<Event> events_;
  absl::flat_hash_set<CallId> calls_with_frame_event_;
  absl::flat_hash_map<TransferId, TransferProgressEvent*> progress_events_;
  absl::flat_hash_map<TransferId, StreamWritableEvent*> writable_events_;
  /// Any other queued TransferCompletedEvent is withdrawn.
  absl::flat_hash_map<TransferId, const TransferCompletedEvent*> completion_events_;
  /// The transfers of which no result was taken since a withdrawal.
  absl::flat_hash_set<TransferId> withdrawn_transfers_;
  Notification notification_;
  bool uses_notification_ = false;
  bool is_closed_ = false;
};

}  // namespace roamlink
