#pragma once

#include <list>
#include <map>
#include <vector>

#include "transfer/store_change.h"

namespace roamlink {

/// The transfer events that await the application, and the stored failures that it has not taken.
class TransferEventQueue {
 public:
  /// A StreamWritableEvent replaces a queued one of the same stream.
  void raise_event(TransferEvent event);
  /// Raises a failure whose commit has succeeded.
  void raise_stored_failure(const StoredFailure& failure);
  /// Takes over a failure from an earlier run. If it is not raised, it stays stored.
  void restore_failure(const StoredFailure& failure, bool is_raised);
  /// Removes the queued TransferCompletedEvent of `id`, if any.
  void withdraw_completion(TransferId id);
  /// Discards the failures of `id` that were restored, or that only await their confirmation.
  void withdraw_earlier_failures(TransferId id);

  [[nodiscard]] std::optional<TransferEvent> poll_event();
  /// Records that the application takes `event`. Returns false if it was withdrawn.
  [[nodiscard]] bool take_failure(const TransferFailedEvent& event);
  /// See TransferManager::require_failure_confirmation.
  void require_failure_confirmation() { keeps_taken_failures_ = true; }
  void confirm_failure(TransferId id, std::string_view message);

  [[nodiscard]] std::uint64_t allocate_sequence() { return ++latest_sequence_; }
  [[nodiscard]] bool has_obsolete_failures() const { return !obsolete_failures_.empty(); }
  /// Returns the stored failures that must be deleted.
  [[nodiscard]] auto take_obsolete_failures() { return std::exchange(obsolete_failures_, {}); }

 private:
  enum class FailureState : std::uint8_t { kRaised, kRestored, kDeferred, kWithdrawn, kTaken };

  struct UntakenFailure {
    std::uint64_t sequence = 0;
    std::string message;
    FailureState state{};
  };

  /// Returns whether the event of a failure in `state` awaits `take_failure`.
  static bool is_queued(FailureState state) {
    return state != FailureState::kDeferred && state != FailureState::kTaken;
  }
  void add_failure(const StoredFailure& failure, FailureState state);

  std::list<TransferEvent> events_;
  /// The newest completion or writable event of each transfer in `events_`, by its index in the
  /// variant.
  std::map<std::pair<TransferId, std::size_t>, std::list<TransferEvent>::iterator> indexed_events_;
  std::multimap<TransferId, UntakenFailure> untaken_failures_;
  decltype(StoreChange::removed_failures) obsolete_failures_;
  std::uint64_t latest_sequence_ = 0;
  bool keeps_taken_failures_ = false;
};

}  // namespace roamlink
