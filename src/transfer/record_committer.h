#pragma once

#include <optional>
#include <vector>

#include "transfer/transfer_context.h"

namespace roamlink {

/// Commits the record of one outgoing transfer together with its failure events, and raises each
/// event after its commit. One commit runs at a time. Those of a file go through the RecordBatcher,
/// and those of a stream through the queue of its spool.
class RecordCommitter {
 public:
  /// `previous` is the record that was stored before.
  using Callback = std::function<void(const CommitResult& result,
                                      const std::optional<TransferRecord>& previous, TimePoint)>;

  RecordCommitter(TransferContext& context, TransferId id, std::optional<TransferRecord> stored)
      : context_(context), tasks_(context.storage, id), stored_record_(std::move(stored)) {}

  [[nodiscard]] const std::optional<TransferRecord>& get_stored_record() const {
    return stored_record_;
  }
  /// Returns whether a version of the record is stored or being committed.
  [[nodiscard]] bool has_record() const { return stored_record_ || is_committing_; }
  /// Returns whether `record` and all events are stored, and no commit runs.
  [[nodiscard]] bool is_current(const TransferRecord& record) const;
  [[nodiscard]] bool has_unraised_failure() const { return !unraised_failures_.empty(); }
  /// Returns whether `commit_removal` was called. Later commits then store only events.
  [[nodiscard]] bool is_removed() const { return is_removed_; }

  /// Makes the next commit store an unchanged record too, which restarts its stored expiry.
  void mark_modified() { is_modified_ = true; }
  /// Holds `token` until the current state is stored, or its commit has failed.
  void hold_token(SyncToken token);
  void add_failure(TransferFailedEvent event);
  /// Stores an event that only the next run raises, unless it is discarded before.
  void add_provisional_failure(TransferFailedEvent event);
  void discard_provisional_failure();

  /// Starts a commit unless one runs, and returns whether the record is current. The caller repeats
  /// this after each `callback` with a success, and later after an error.
  [[nodiscard]] bool commit_record(const TransferRecord& record, Callback callback, TimePoint now);
  /// For a shutdown that runs no more callbacks. `prepare` may change the record.
  void commit_at_shutdown(const TransferRecord& record, RecordBatcher::Preparation prepare,
                          TimePoint now);
  /// Deletes the record and the spool of a stream, also after the destruction of this object.
  void commit_removal(const TransferRecord& record, TimePoint now);

 private:
  /// The numbers of leading entries that a commit covers.
  struct CommitExtent {
    std::size_t failure_count = 0;
    std::size_t removed_failure_count = 0;
    std::size_t unraised_count = 0;
  };

  void submit_change(const TransferRecord& record, RecordBatcher::Callback callback,
                     RecordBatcher::Preparation prepare, TimePoint now);
  void finish_commit();

  TransferContext& context_;
  TaskScope tasks_;
  std::optional<TransferRecord> stored_record_;
  std::vector<StoredFailure> failures_;  ///< Not yet stored.
  decltype(StoreChange::removed_failures) removed_failures_;
  std::vector<StoredFailure> unraised_failures_;
  std::optional<std::pair<TransferId, std::uint64_t>> provisional_key_;
  CommitExtent running_extent_;
  SyncToken sync_token_;
  bool is_committing_ = false;
  bool is_modified_ = false;
  bool is_removed_ = false;
  bool may_be_stored_ = false;  ///< Despite a failed commit.
};

}  // namespace roamlink
