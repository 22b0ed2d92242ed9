#pragma once

#include <functional>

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
  /// Returns whether the transfer of `key` resumed.
  bool handle_check(QueueKey key, bool is_source_readable, TimePoint now);

  TransferContext& context_;
  const TransferTable& table_;
  Callback enqueue_transfer_;
  TaskScope tasks_{context_.storage, TransferId{}};
  QueueKey next_key_;
  bool is_checking_ = false;
};

}  // namespace roamlink
