#include "transfer/store_image.h"

namespace roamlink {
namespace {

template <typename Key, typename Row>
std::vector<Row> list_values(const std::map<Key, Row>& map) {
  std::vector<Row> rows;
  rows.reserve(map.size());
  for (const auto& [key, row] : map) rows.push_back(row);
  return rows;
}

}  // namespace

void StoreImage::apply_change(StoreChange change) {
  for (StoredTransferRecord& stored : change.rows.records) {
    const TransferId id = stored.record.id;
    records_[id] = std::move(stored);
  }
  for (const StoredFailure& failure : change.rows.failures) {
    failures_[{failure.event.transfer, failure.sequence}] = failure;
  }
  for (const DirectoryIdentity& identity : change.rows.directories) {
    directories_[identity.path] = identity;
  }
  if (!change.rows.uptimes.empty()) uptimes_ = {change.rows.uptimes.back()};
  for (const TransferId id : change.removed_ids) records_.erase(id);
  for (const auto& key : change.removed_failures) failures_.erase(key);
}

StoreRows StoreImage::list_rows() const {
  return {list_values(records_), list_values(failures_), list_values(directories_), uptimes_};
}

}  // namespace roamlink
