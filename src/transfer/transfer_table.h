#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <tuple>

#include "transfer/incoming_transfer.h"
#include "transfer/outgoing_transfer.h"

namespace roamlink {

/// Owns and indexes every stored transfer of one Endpoint.
class TransferTable {
 public:
  using Transfers = absl::btree_map<TransferId, std::shared_ptr<StoredTransfer>>;

  [[nodiscard]] const Transfers& get_transfers() const { return transfers_; }
  [[nodiscard]] bool is_full() const { return transfers_.size() >= kMaxStoredTransferCount; }
  /// Incoming transfers do not count, so that no sender can keep this device from sending.
  [[nodiscard]] bool is_full_of_outgoing() const {
    return outgoing_ids_.size() >= kMaxStoredTransferCount;
  }

  void insert_transfer(const std::shared_ptr<StoredTransfer>& transfer) {
    const TransferRecord& record = transfer->get_record();
    transfers_[record.id] = transfer;
    if (record.direction == TransferDirection::kOutgoing && record.phase != RecordPhase::kFailed) {
      outgoing_ids_[make_key(record)] = record.id;
    }
  }

  /// Has no effect unless the transfer has ended; a new offer may have reused `id`.
  void erase_transfer(TransferId id) {
    const auto found = transfers_.find(id);
    if (found == transfers_.end() || !found->second->has_ended()) return;
    const auto node = transfers_.extract(found);
    const auto entry = outgoing_ids_.find(make_key(node.mapped()->get_record()));
    if (entry != outgoing_ids_.end() && entry->second == id) outgoing_ids_.erase(entry);
  }

  /// Returns null if `id` is unknown or is not a `Transfer`.
  template <typename Transfer = StoredTransfer>
  [[nodiscard]] std::shared_ptr<Transfer> find_transfer(TransferId id) const {
    const auto found = transfers_.find(id);
    return found == transfers_.end() ? nullptr : std::dynamic_pointer_cast<Transfer>(found->second);
  }

  /// Returns the outgoing transfer with the same peer, name and source as `record`, or null.
  [[nodiscard]] std::shared_ptr<OutgoingTransfer> find_equivalent(
      const TransferRecord& record) const {
    const auto found = outgoing_ids_.find(make_key(record));
    return found == outgoing_ids_.end() ? nullptr : find_transfer<OutgoingTransfer>(found->second);
  }

 private:
  using Key = std::tuple<std::string, std::string, std::string>;

  static Key make_key(const TransferRecord& record) {
    return {record.peer, record.name, record.kind == TransferKind::kStream ? "" : record.path};
  }

  Transfers transfers_;
  absl::btree_map<Key, TransferId> outgoing_ids_;
};

}  // namespace roamlink
