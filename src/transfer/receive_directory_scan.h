#pragma once

#include "transfer/transfer_table.h"

namespace roamlink {

/// Registers the receive directory, and deletes the intent markers of delivered files, in the
/// background. A directory that does not answer blocks no storage worker.
/// Precondition: the records are loaded, and `context` and `table` outlive `tasks`.
void start_receive_directory_scan(TransferContext& context, const TransferTable& table,
                                  TaskScope& tasks, TimePoint now);

}  // namespace roamlink
