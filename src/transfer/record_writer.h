#pragma once

#include <memory>
#include <optional>

#include "transfer/transfer_store.h"

namespace roamlink {

/// Stores the record of one incoming transfer from its storage tasks. Each change blocks until it
/// is durable.
class RecordWriter {
 public:
  /// For a transfer that is not stored yet.
  explicit RecordWriter(std::shared_ptr<TransferStore> store) : store_(std::move(store)) {}
  RecordWriter(std::shared_ptr<TransferStore> store, const TransferRecord& stored_record)
      : store_(std::move(store)), id_(stored_record.id), stored_phase_(stored_record.phase) {}

  [[nodiscard]] TransferStore& get_store() const { return *store_; }
  [[nodiscard]] bool is_stored() const { return stored_phase_.has_value(); }

  /// The transition to RecordPhase::kFailed also stores its event. Has no effect after `remove`.
  Result<void> save(FileSystem& file_system, const TransferRecord& record);
  Result<void> remove(FileSystem& file_system);

 private:
  std::shared_ptr<TransferStore> store_;
  TransferId id_{};
  std::optional<RecordPhase> stored_phase_;
  bool is_removed_ = false;
};

}  // namespace roamlink
