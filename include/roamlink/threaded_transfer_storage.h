#pragma once

#include <functional>
#include <memory>

#include "roamlink/transfer_storage.h"

namespace roamlink {

/// Returns a storage that runs tasks on worker threads against the POSIX file system. A worker
/// calls `wake_driver` when a callback is ready. The destructor waits for the queued tasks.
/// Throws std::system_error if the first worker cannot start.
[[nodiscard]] std::unique_ptr<TransferStorage> create_threaded_transfer_storage(
    std::function<void()> wake_driver);

}  // namespace roamlink
