#pragma once

#include <filesystem>
#include <memory>

#include "roamlink/beacon_group.h"               // IWYU pragma: export
#include "roamlink/endpoint_core.h"              // IWYU pragma: export
#include "roamlink/threaded_transfer_storage.h"  // IWYU pragma: export
#include "roamlink/transfer_manager.h"           // IWYU pragma: export

// Everything that an application needs to run an EndpointCore on its own event loop and sockets.
// See "Your own event loop" in docs/library.md.

namespace roamlink {

/// Loads a device's identity and locks its state directory until the last copy of the pointer is
/// destroyed. Fails with kAlreadyExists if the directory is locked. Blocks.
[[nodiscard]] Result<std::shared_ptr<const DeviceIdentity>> open_device_identity(
    const std::filesystem::path& state_directory);

/// Returns the operating system's secure generator. Thread-safe.
[[nodiscard]] RandomSource& get_system_random();

}  // namespace roamlink
