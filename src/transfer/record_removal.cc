#include "transfer/record_removal.h"

#include "transfer/file_operations.h"

namespace roamlink {
namespace {

void finish_removal(TransferContext& context, const RecordRemoval& removal,
                    const CommitResult& result) {
  if (result) {
    for (const StoredFailure& failure : removal.events)
      context.events.raise_stored_failure(failure);
  } else if (removal.is_stored || result.error().may_be_committed) {
    context.failed_removals.emplace_back(removal, result.error().error);
  } else {
    // No restart can resume the transfer, so its failure is true without a commit.
    for (const StoredFailure& failure : removal.events) context.events.raise_event(failure.event);
  }
}

}  // namespace

void enqueue_removal(TransferContext& context, RecordRemoval removal, SyncToken token,
                     TimePoint now) {
  const auto shared = std::make_shared<const RecordRemoval>(std::move(removal));
  auto callback = [&context, shared, token = std::move(token)](const CommitResult& result,
                                                               TimePoint /*time*/) {
    finish_removal(context, *shared, result);
  };
  if (shared->spool_path.empty()) {
    return context.batcher.add_change(shared->change, std::move(callback));
  }
  // The spool goes first, after the appends that precede this task; a repetition needs the record.
  context.storage.submit_task(
      shared->change.removed_ids.front(),
      [store = context.store, shared, callback](FileSystem& file_system) -> StorageCallback {
        const Result<bool> removed = remove_if_present(file_system, shared->spool_path);
        return std::bind_front(
            callback, removed ? store->commit_changes(file_system, {&shared->change, 1}).front()
                              : tl::unexpected(CommitError{removed.error()}));
      },
      now);
}

}  // namespace roamlink
