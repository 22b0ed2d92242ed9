#include "transfer/record_removal.h"

namespace roamlink {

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

}  // namespace roamlink
