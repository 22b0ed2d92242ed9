#include "transfer/record_removal.h"

#include "transfer/file_operations.h"

namespace roamlink {
namespace {

Result<void> store_confirmation(FileSystem& file_system,
                                const std::shared_ptr<TransferStore>& store,
                                const Confirmation& confirmation, bool& is_committed) {
  for (const auto& file : confirmation.files) file->mark_final();
  Result<void> result =
      remove_records_atomically(file_system, store, confirmation.ids, &is_committed);
  bool has_removed_marker = false;
  for (const auto& file : confirmation.files) {
    result =
        result.and_then([&] { return file->remove_marker(file_system); }).map([&](bool had_marker) {
          has_removed_marker |= had_marker;
        });
  }
  is_committed |= has_removed_marker;
  if (!result || !has_removed_marker) return result;
  return file_system.sync_directory(store->get_record_directory());
}

/// Needs no free space, but is not atomic.
Result<void> remove_each_record(FileSystem& file_system, const TransferStore& store,
                                const Confirmation& confirmation, bool& is_committed) {
  for (const auto& file : confirmation.files) {
    if (auto removed = file->remove(file_system, SyncMode::kDeferred); !removed) return removed;
    is_committed |= file->is_stored();
  }
  return file_system.sync_directory(store.get_record_directory());
}

struct AttemptOutcome {
  Result<void> result;
  bool is_committed = false;  ///< A record is deleted, so sending its file again makes a new copy.
};

}  // namespace

Result<void> apply_removal(FileSystem& file_system, const RecordRemoval& removal, SyncMode mode) {
  if (!removal.spool_path.empty()) {
    const Result<bool> removed = remove_if_present(file_system, removal.spool_path);
    if (!removed) return tl::unexpected(removed.error());
  }
  return removal.file->remove(file_system, mode);
}

void enqueue_removal(TransferContext& context, RecordRemoval removal, SyncToken token) {
  const std::shared_ptr<RecordFile> file = removal.file;
  auto apply_change = [removal](FileSystem& file_system, SyncMode mode) {
    return apply_removal(file_system, removal, mode).map([] { return false; });
  };
  context.batcher.add_change({file, std::move(apply_change),
                              [&context, removal = std::move(removal), token = std::move(token)](
                                  const Result<void>& result, TimePoint /*time*/) {
                                finish_removal(context, removal, result);
                              }});
}

void finish_removal(TransferContext& context, const RecordRemoval& removal,
                    const Result<void>& result) {
  if (!result) {
    context.failed_removals.emplace_back(removal, result.error());
  } else if (removal.event) {
    context.events.emplace_back(*removal.event);
  }
}

void enqueue_confirmation(TransferContext& context, const Confirmation& confirmation) {
  // In the batcher's order, so that a later record of the same file is not durable earlier.
  context.batcher.add_change(
      {nullptr,
       [store = context.store, confirmation](FileSystem& file_system, SyncMode /*mode*/) {
         store->mark_records_obsolete(confirmation.ids);
         bool is_committed = false;
         return store_confirmation(file_system, store, confirmation, is_committed).map([] {
           return false;
         });
       },
       [&context, confirmation, token = context.sync_token](const Result<void>& result,
                                                            TimePoint /*time*/) {
         if (!result) context.failed_confirmations.emplace_back(confirmation, result.error());
       }});
}

void enqueue_confirmation_attempt(TransferContext& context, const Confirmation& confirmation,
                                  std::function<void(const Result<void>&, TimePoint)> callback) {
  // The batcher's result would include the failure of a sync that only other changes need.
  const auto outcome = std::make_shared<AttemptOutcome>();
  context.batcher.add_change(
      {nullptr,
       [store = context.store, confirmation, outcome](FileSystem& file_system, SyncMode /*mode*/) {
         auto& [result, is_committed] = *outcome;
         std::vector<std::shared_ptr<RecordFile>> open_files;
         for (const auto& file : confirmation.files) {
           if (file->mark_final()) open_files.push_back(file);
         }
         result = store_confirmation(file_system, store, confirmation, is_committed);
         if (!result && !is_committed && result.error().code == ErrorCode::kLimitExceeded) {
           result = remove_each_record(file_system, *store, confirmation, is_committed);
         }
         if (!result && !is_committed) {
           for (const auto& file : open_files) file->reopen(file_system);
         }
         return result.map([] { return false; });
       },
       [&context, confirmation, callback = std::move(callback), outcome,
        token = context.sync_token](const Result<void>& /*batch_result*/, TimePoint time) {
         if (!outcome->result && outcome->is_committed) {
           context.failed_confirmations.emplace_back(confirmation, outcome->result.error());
           outcome->result = {};
         }
         callback(outcome->result, time);
       }});
}

}  // namespace roamlink
