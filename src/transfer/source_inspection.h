#pragma once

#include "roamlink/transfer_storage.h"
#include "transfer/transfer_error.h"

namespace roamlink {

/// The comparison of an outgoing transfer's record with its source.
struct Inspection {
  TransferRecord record;  ///< Updated with the source's metadata.
  std::optional<TransferError> error;
};

/// Blocks. A submission by the application replaces a version that no receiver was offered; any
/// other change of the source is an error.
[[nodiscard]] Inspection inspect_record(FileSystem& file_system, const TransferRecord& record,
                                        bool is_submission);

}  // namespace roamlink
