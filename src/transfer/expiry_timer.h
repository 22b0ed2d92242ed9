#pragma once

#include <deque>

#include "transfer/transfer_table.h"

namespace roamlink {

/// Counts the uptime of the TransferStore, saves it, and expires inactive transfers.
class ExpiryTimer {
 public:
  /// Precondition: the store's uptime has been loaded. The references must outlive this object.
  ExpiryTimer(TransferContext& context, const TransferTable& table, TimePoint now);

  void advance(TimePoint now);
  /// Saves the uptime for a shutdown.
  void save_uptime(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(check_time_, step_time_); }

 private:
  void find_expired_transfers(TimePoint now);
  void expire_transfers(std::size_t max_count, TimePoint now);

  TransferContext& context_;
  const TransferTable& table_;
  TaskScope tasks_;
  TimePoint uptime_origin_;
  TimePoint check_time_ = kNever;  ///< `kNever` while no transfer is stored.
  std::deque<TransferId> expired_ids_;
  TimePoint step_time_ = kNever;  ///< `kNever` while `expired_ids_` is empty.
};

}  // namespace roamlink
