#pragma once

#include "transfer/transfer_context.h"

namespace roamlink {

/// Commits `removal` after the earlier changes of its transfers, holds `token` until then, and
/// raises its events. After an error, adds it to TransferContext::failed_removals.
void enqueue_removal(TransferContext& context, RecordRemoval removal, SyncToken token,
                     TimePoint now);

}  // namespace roamlink
