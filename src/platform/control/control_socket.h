#pragma once

#include <chrono>
#include <filesystem>

#include "platform/io/file_descriptor.h"

// The Unix socket `control.sock` in a state directory, whose path may have any length.

namespace roamlink {

/// Replaces a socket that a killed process left. Only the owner of the socket can connect.
/// Precondition: the caller holds the lock of `state_directory`.
[[nodiscard]] Result<FileDescriptor> listen_on_control_socket(
    const std::filesystem::path& state_directory);

/// Fails with `kUnavailable` if no process listens.
[[nodiscard]] Result<FileDescriptor> connect_to_control_socket(
    const std::filesystem::path& state_directory);

/// Precondition: the caller holds the lock of `state_directory`.
void remove_control_socket(const std::filesystem::path& state_directory);

/// Returns two connected stream sockets. Throws std::system_error if no descriptor is available.
[[nodiscard]] std::pair<FileDescriptor, FileDescriptor> create_socket_pair();

/// Returns true if `descriptor` is readable or becomes so within `timeout`.
[[nodiscard]] bool wait_for_descriptor(int descriptor, std::chrono::milliseconds timeout);

}  // namespace roamlink
