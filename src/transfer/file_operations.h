#pragma once

#include <memory>
#include <string>

#include "roamlink/transfer_storage.h"
#include "transfer/content_hasher.h"

// Blocking operations that the sender and the receiver share.

namespace roamlink {

/// Bytes that the protocol thread and a storage task share. Neither modifies them.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  ByteView view;
};

/// Returns `size` uninitialized bytes.
[[nodiscard]] inline auto allocate_shared_bytes(std::size_t size) {
  return std::make_shared_for_overwrite<std::uint8_t[]>(size);  // NOLINT(*-avoid-c-arrays)
}
using SharedBuffer = decltype(allocate_shared_bytes(0));

template <typename Value>
[[nodiscard]] bool has_error(const Result<Value>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

/// Creates the file at `path` if it is missing, writes `data` and syncs it, but not its directory.
Result<void> write_durably(FileSystem& file_system, const std::string& path, std::uint64_t offset,
                           ByteView data);

/// Succeeds also if `path` has no entry.
Result<void> remove_existing_file(FileSystem& file_system, const std::string& path);

/// Returns whether `path` has an entry, and fails if that cannot be determined.
Result<bool> check_existence(FileSystem& file_system, const std::string& path);

/// Returns the FileSystem::get_mount_depth of the nearest ancestor of `path` that exists, which may
/// be `path` itself. That of a dangling symbolic link is 0.
std::uint16_t find_mount_depth(FileSystem& file_system, std::string path);

/// Deletes the file at `path`. Returns whether it existed, and fails if it may remain.
Result<bool> remove_if_present(FileSystem& file_system, const std::string& path);

/// Fails with kCorruptData if `file` ends before `output` is full.
Result<void> read_exactly(File& file, std::uint64_t offset, MutableByteView output);

/// Appends the next bytes of `file` to `hasher`, up to the offset `end`. Reads at most a few
/// megabytes, so that other storage tasks can run between calls. Returns whether it reached `end`.
Result<bool> hash_next_part(File& file, std::uint64_t end, ContentHasher& hasher);

/// Hashes the first `size` bytes of `file` in one call.
Result<ContentHasher> hash_prefix(File& file, std::uint64_t size);

}  // namespace roamlink
