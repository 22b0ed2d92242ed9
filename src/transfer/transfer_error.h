#pragma once

#include <string>
#include <tl/expected.hpp>

#include "roamlink/error.h"
#include "transfer/transfer_record.h"

namespace roamlink {

struct TransferError {
  TransferFailure reason{};
  std::string detail;  ///< May be empty. May contain unescaped paths.
  bool is_source_missing = false;
  /// The sender's record is the cause, not the source. The next start resumes the transfer.
  bool is_record_unwritable = false;
  /// The receiver may have delivered the transfer, so only its record prevents a second copy.
  bool is_result_unknown = false;
  bool is_open_failure = false;   ///< An attempt could not open the source.
  bool is_mount_missing = false;  ///< The file system of the destination is not mounted.
  /// The receiver has ended the transfer without knowing whether the file got its name.
  bool is_rename_undecided = false;
};

template <typename Value>
using TransferResult = tl::expected<Value, TransferError>;

[[nodiscard]] inline tl::unexpected<TransferError> make_transfer_error(TransferFailure reason,
                                                                       std::string detail = {}) {
  return tl::unexpected(TransferError{reason, std::move(detail)});
}

/// Converts an error of the receiver's storage.
[[nodiscard]] inline TransferError to_receiver_error(const Error& error) {
  const bool is_full = error.code == ErrorCode::kLimitExceeded;
  return {is_full ? TransferFailure::kDiskFull : TransferFailure::kReceiverIoError, error.message};
}

/// Returns how a failure that the peer reported is named at this end.
[[nodiscard]] constexpr TransferFailure convert_peer_failure(TransferFailure failure) {
  return failure == TransferFailure::kCancelled ? TransferFailure::kCancelledByPeer : failure;
}

[[nodiscard]] TransferFailedEvent make_failed_event(const TransferRecord& record,
                                                    const TransferError& error);

/// Returns the event of an incoming `record` in RecordPhase::kFailed.
[[nodiscard]] TransferFailedEvent make_final_incoming_event(const TransferRecord& record);

/// Returns the error with which Endpoint::sync_transfers reports that `record` is not stored.
[[nodiscard]] Error make_save_error(const TransferRecord& record, const Error& cause);

}  // namespace roamlink
