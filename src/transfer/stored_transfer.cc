#include "transfer/stored_transfer.h"

#include "crypto/certificate.h"

namespace roamlink {

StoredTransfer::StoredTransfer(TransferContext& context, TransferRecord record,
                               TimePoint activity_time)
    : context_(context),
      record_(std::move(record)),
      tasks_(context.storage, record_.id),
      activity_time_(activity_time),
      peer_id_(compute_device_id(record_.peer)) {}

StoredTransfer::StoredTransfer(TransferContext& context, const StoredTransferRecord& stored,
                               TimePoint now)
    : StoredTransfer(context, stored.record,
                     now - (context.store->get_uptime() - stored.save_uptime)) {}

std::optional<TransferStatus> StoredTransfer::get_status(TimePoint now) const {
  const std::optional<TransferState> state = get_state();
  if (!state) return std::nullopt;
  return TransferStatus{
      .id = record_.id,
      .direction = record_.direction,
      .kind = record_.kind,
      .state = *state,
      .peer = record_.peer,
      .name = record_.name,
      .size_bytes = record_.size,
      .acknowledged_bytes = record_.acknowledged.size,
      .bytes_per_second = state == TransferState::kActive ? rate_meter_.get_rate(now) : 0};
}

}  // namespace roamlink
