#pragma once

#include <functional>
#include <set>

#include "transfer/transfer_table.h"

namespace roamlink {

/// Polls the files of TransferContext::blocked_transfers until they can resume. No error proves
/// that a source is gone for good: a file on an unmounted file system is missing too.
class ResumptionMonitor {
 public:
  using Callback = std::function<void(const std::shared_ptr<OutgoingTransfer>&, TimePoint)>;

  /// `enqueue_transfer` submits a transfer to its peer. The references must outlive this object.
  ResumptionMonitor(TransferContext& context, const TransferTable& table, Callback enqueue_transfer)
      : context_(context), table_(table), enqueue_transfer_(std::move(enqueue_transfer)) {}

  /// Checks the next files in rotation, and continues for as long as some of them resume.
  void check_transfers(TimePoint now);

 private:
  /// Starts one detached task for each directory, so that none waits for another.
  void start_checks(TimePoint now);
  void check_directory(const std::string& directory, std::vector<TransferRecord> records,
                       TimePoint now);
  /// Returns whether the transfer of `key` resumed.
  bool handle_check(QueueKey key, bool is_source_readable, TimePoint now);

  TransferContext& context_;
  const TransferTable& table_;
  Callback enqueue_transfer_;
  TaskScope tasks_{context_.storage, TransferId{}};
  QueueKey next_key_;
  std::size_t remaining_count_ = 0;  ///< Of the files to check before the next `check_transfers`.
  /// Each has a running task, and its files are skipped until that returns.
  std::set<std::string> busy_directories_;
};

}  // namespace roamlink
