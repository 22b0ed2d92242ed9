#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "roamlink/error.h"
#include "roamlink/types.h"

namespace roamlink {

/// One group commit. It is atomic: the deletion never happens without the write.
struct StorageCommit {
  /// Greater than the index of every earlier commit, except that a failed commit is repeated.
  std::uint64_t index = 0;
  Bytes batch;
  /// Batches with a lower index are deleted.
  std::uint64_t first_retained_index = 0;
  Bytes pool_map;  ///< The encoded map in `batch`, if it has one.
};

/// A server's disk: a sequence of opaque batches. Only `load_batches` may block.
class RegistryStorage {
 public:
  using BatchVisitor = absl::FunctionRef<void(std::uint64_t index, ByteView batch)>;

  virtual ~RegistryStorage() = default;
  /// Returns false if the stored batches could not be read. The server then lacks records that it
  /// has confirmed, so it takes no part in quorums and merges.
  [[nodiscard]] virtual bool is_readable() const { return true; }
  /// Visits the intact batches in ascending order of index. Called once, before any commit.
  virtual void load_batches(BatchVisitor visit_batch) = 0;
  /// Precondition: `poll_commit` has returned the result of the previous commit.
  virtual void start_commit(StorageCommit commit, TimePoint now) = 0;
  /// Returns the result of the commit in progress, once. Success means that it is durable.
  /// `kCorruptData` means that all earlier batches are gone too.
  [[nodiscard]] virtual std::optional<Result<void>> poll_commit(TimePoint now) = 0;
  /// Returns when `poll_commit` will have a result, or `kNever` if the driver is notified instead.
  [[nodiscard]] virtual TimePoint get_completion_time() const = 0;
};

}  // namespace roamlink
