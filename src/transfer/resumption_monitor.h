#pragma once

#include <functional>
#include <map>
#include <queue>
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
  /// Returns null unless the transfer of `key` is blocked.
  [[nodiscard]] const TransferRecord* find_blocked_record(QueueKey key) const;
  void enqueue_check(QueueKey key, const std::string& directory);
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
  /// The files whose check has not started, by directory. No queue is empty.
  std::map<std::string, std::queue<QueueKey>> queued_keys_;
  std::set<QueueKey> pending_keys_;            ///< All keys in `queued_keys_`.
  std::queue<std::string> ready_directories_;  ///< Those in `queued_keys_` that are not busy.
  /// Each has a running task, and its files stay queued until that returns.
  std::set<std::string> busy_directories_;
};

}  // namespace roamlink
