#include "transfer/record_removal.h"

namespace roamlink {
namespace {

Result<void> store_confirmation(FileSystem& file_system,
                                const std::shared_ptr<TransferStore>& store,
                                const Confirmation& confirmation) {
  for (const auto& file : confirmation.files) file->mark_final();
  Result<void> result = remove_records_atomically(file_system, store, confirmation.ids);
  bool has_removed_marker = false;
  for (const auto& file : confirmation.files) {
    result =
        result.and_then([&] { return file->remove_marker(file_system); }).map([&](bool had_marker) {
          has_removed_marker |= had_marker;
        });
  }
  if (!result || !has_removed_marker) return result;
  return file_system.sync_directory(store->get_record_directory());
}

}  // namespace

void enqueue_removal(TransferContext& context, RecordRemoval removal, SyncToken token) {
  const std::shared_ptr<RecordFile> file = removal.file;
  context.batcher.add_change({file,
                              [file](FileSystem& file_system, SyncMode mode) {
                                return file->remove(file_system, mode).map([] { return false; });
                              },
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
         return store_confirmation(file_system, store, confirmation).map([] { return false; });
       },
       [&context, confirmation, token = context.sync_token](const Result<void>& result,
                                                            TimePoint /*time*/) {
         if (!result) context.failed_confirmations.emplace_back(confirmation, result.error());
       }});
}

void enqueue_confirmation_attempt(TransferContext& context, const Confirmation& confirmation,
                                  std::function<void(const Result<void>&, TimePoint)> callback) {
  // The batcher's result would include the failure of a sync that only other changes need.
  const auto result = std::make_shared<Result<void>>();
  context.batcher.add_change(
      {nullptr,
       [store = context.store, confirmation, result](FileSystem& file_system, SyncMode /*mode*/) {
         std::vector<std::shared_ptr<RecordFile>> open_files;
         for (const auto& file : confirmation.files) {
           if (file->mark_final()) open_files.push_back(file);
         }
         *result = store_confirmation(file_system, store, confirmation);
         if (!*result) {
           for (const auto& file : open_files) file->reopen(file_system);
         }
         return result->map([] { return false; });
       },
       [callback = std::move(callback), result, token = context.sync_token](
           const Result<void>& /*batch_result*/, TimePoint time) { callback(*result, time); }});
}

}  // namespace roamlink
