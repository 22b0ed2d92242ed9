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

}  // namespace roamlink
