#pragma once

#include "transfer/transfer_context.h"

namespace roamlink {

/// Deletes the spool, if any, and only then the record, which a repetition needs. Blocks.
Result<void> apply_removal(FileSystem& file_system, const RecordRemoval& removal, SyncMode mode);

/// Removes a record in the next batch, and holds `token` until then.
void enqueue_removal(TransferContext& context, RecordRemoval removal, SyncToken token);

/// Raises the event of `removal`, or adds it to TransferContext::failed_removals.
void finish_removal(TransferContext& context, const RecordRemoval& removal,
                    const Result<void>& result);

/// Stores `confirmation` in the next batch, or adds it to TransferContext::failed_confirmations.
void enqueue_confirmation(TransferContext& context, const Confirmation& confirmation);

/// Tries once to store `confirmation` in the next batch. After a failure, its files accept saves
/// again.
void enqueue_confirmation_attempt(TransferContext& context, const Confirmation& confirmation,
                                  std::function<void(const Result<void>&, TimePoint)> callback);

}  // namespace roamlink
