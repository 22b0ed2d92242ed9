#pragma once

#include "transfer/transfer_table.h"

namespace roamlink {

/// Counts the uptime of the TransferStore, saves it, and expires inactive transfers.
class ExpiryTimer {
 public:
  /// Precondition: the store's uptime has been loaded. The references must outlive this object.
  ExpiryTimer(TransferContext& context, const TransferTable& table, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return check_time_; }

 private:
  void expire_transfers(TimePoint now) const;

  TransferContext& context_;
  const TransferTable& table_;
  TaskScope tasks_;
  TimePoint uptime_origin_;
  TimePoint check_time_ = kNever;  ///< `kNever` while no transfer is stored.
};

}  // namespace roamlink
