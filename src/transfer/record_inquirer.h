#pragma once

#include <optional>

#include "transfer/transfer_table.h"

namespace roamlink {

/// Asks a connected sender about its retired transfers, and deletes those that it has forgotten.
/// A sender counts no expiry while it is stopped, so it may offer any other one again.
class RecordInquirer {
 public:
  /// The references must outlive this object.
  RecordInquirer(TransferContext& context, const TransferTable& table, DeviceId peer)
      : context_(context), table_(table), peer_(peer) {}

  [[nodiscard]] std::optional<RecordQuery> poll_query(TimePoint now);
  void handle_reply(const RecordReply& reply, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return query_time_; }

 private:
  TransferContext& context_;
  const TransferTable& table_;
  DeviceId peer_;
  std::uint64_t insertion_count_ = 0;      ///< That of RetiredTransfers when the pass started.
  std::optional<TransferId> answered_id_;  ///< The pass continues above it.
  TimePoint query_time_ = kNever;
  unsigned unanswered_count_ = 0;
};

/// Returns a sender's answer to `query`.
[[nodiscard]] RecordReply answer_record_query(const TransferContext& context,
                                              const TransferTable& table, const RecordQuery& query);

}  // namespace roamlink
