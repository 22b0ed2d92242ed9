#include "transfer/record_writer.h"

#include "transfer/transfer_error.h"

namespace roamlink {

Result<void> RecordWriter::save(FileSystem& file_system, const TransferRecord& record) {
  if (is_removed_) return {};
  id_ = record.id;
  StoreChange change{.rows = {.records = {{record, store_->get_uptime()}}}};
  const bool is_cancellation =
      record.phase == RecordPhase::kFailed && record.failure == TransferFailure::kCancelled;
  if (!is_stored() && !is_cancellation) change.priority = ChangePriority::kNewIncomingTransfer;
  if (record.phase == RecordPhase::kFailed && stored_phase_ != RecordPhase::kFailed) {
    change.rows.failures.push_back({make_final_incoming_event(record)});
  }
  return store_->commit_change(file_system, change).map([&] { stored_phase_ = record.phase; });
}

Result<void> RecordWriter::remove(FileSystem& file_system) {
  is_removed_ = true;
  return is_stored() ? store_->commit_change(file_system, {.removed_ids = {id_}}) : Result<void>();
}

}  // namespace roamlink
