#pragma once

#include <atomic>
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
  /// The records that one detached task checks in order.
  struct Batch {
    std::vector<TransferRecord> records;
    std::atomic<std::size_t> started_count = 0;
    std::atomic<bool> is_abandoned = false;
    // The task does not access the following members.
    std::size_t observed_count = 0;
    std::string stalled_directory;
  };

  /// Abandons `batch_` if it runs the same check as at the previous call.
  void abandon_stalled_batch();
  /// Returns whether the transfer of `key` resumed.
  bool handle_check(QueueKey key, bool is_source_readable, TimePoint now);

  TransferContext& context_;
  const TransferTable& table_;
  Callback enqueue_transfer_;
  TaskScope tasks_{context_.storage, TransferId{}};
  QueueKey next_key_;
  std::shared_ptr<Batch> batch_;
  /// Each has a blocked check, and its files are skipped until that check returns.
  std::set<std::string> stalled_directories_;
};

}  // namespace roamlink
