#pragma once

#include <functional>
#include <memory>

#include "transfer/source_reader.h"
#include "transfer/task_scope.h"

namespace roamlink {

using VerificationCallback = std::function<void(const TransferResult<void>&, TimePoint)>;
/// Reports that a part of a file was hashed, and that more follow.
using HashingCallback = std::function<void(TimePoint)>;

/// Compares the source of `reader` with `prefix` in a series of `tasks`, then calls `callback`.
void verify_source(TaskScope& tasks, const std::shared_ptr<SourceReader>& reader,
                   const PrefixDigest& prefix, const HashingCallback& report_hashing,
                   const VerificationCallback& callback, TimePoint now);

/// Closes the source in a task, because that may block.
void close_source(TaskScope& tasks, const std::shared_ptr<SourceReader>& reader, TimePoint now);

/// Compares a source with the bytes that were delivered.
///
/// A match holds for the latest submission. The first submission during a comparison repeats it.
/// Later ones repeat it if the file's inode or its status change time, which no program can set,
/// differs from that of the compared file; otherwise frequent submissions would prevent a result.
class SourceComparison {
 public:
  /// `callback` gets each result, and may destroy this object.
  SourceComparison(TransferStorage& storage, const TransferRecord& record,
                   HashingCallback report_hashing, VerificationCallback callback, TimePoint now);

  void handle_submission(TimePoint now);
  /// Returns whether the source has matched for any submission.
  [[nodiscard]] bool has_matched() const { return has_matched_; }
  /// Returns whether the source has matched for the latest submission.
  [[nodiscard]] bool is_matching() const { return is_matching_; }

 private:
  /// Reads the source unless it is the file that a repeated comparison has read.
  void check_source(TimePoint now);
  void read_source(TimePoint now);
  void finish_check(const TransferResult<void>& result, TimePoint now);

  TaskScope tasks_;
  TransferRecord record_;
  HashingCallback report_hashing_;
  VerificationCallback callback_;
  FileInfo compared_info_;  ///< From before the latest read.
  unsigned read_count_ = 0;
  bool has_matched_ = false;
  bool is_matching_ = false;
  bool is_outdated_ = false;  ///< A submission has followed the start of the latest check.
};

}  // namespace roamlink
