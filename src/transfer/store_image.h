#pragma once

#include <map>

#include "transfer/store_change.h"

namespace roamlink {

/// The rows of the transfer database in memory, without StoreRows::commits.
class StoreImage {
 public:
  void apply_change(StoreChange change);
  [[nodiscard]] StoreRows list_rows() const;
  [[nodiscard]] bool has_record(TransferId id) const { return records_.contains(id); }
  [[nodiscard]] std::size_t get_record_count() const { return records_.size(); }

 private:
  std::map<TransferId, StoredTransferRecord> records_;
  std::map<std::pair<TransferId, std::uint64_t>, StoredFailure> failures_;
  std::map<std::string, DirectoryIdentity> directories_;
  std::vector<StoredUptime> uptimes_;
};

}  // namespace roamlink
