#include "transfer/transfer_error.h"

#include <fmt/format.h>

#include <array>

#include "transfer/partial_path.h"

namespace roamlink {
namespace {

struct FailureText {
  std::string_view cause;
  std::string_view remedy;
};

/// Indexed by TransferFailure.
constexpr std::array<FailureText, to_underlying(kLastTransferFailure) + 1> kFailureTexts{{
    {"it was cancelled", ""},
    {"the peer cancelled it", ""},
    {"the pool has no device of that name", "check the name, and that the device has been online"},
    {"it was stopped, but the receiver did not say whether it has delivered it",
     "check at the receiver"},
    {"the receiver does not accept transfers of this kind or from this sender",
     "give the receiver a receive directory (roamlink up --receive-dir DIR) or enable streams, "
     "and allow the sender"},
    {R"(the name is absolute or has an empty, "." or ".." component)", "use a relative name"},
    {"it exceeds the receiver's size limit", "raise the limit at the receiver"},
    {"the receiver has reached its limit of stored transfers", "send again later"},
    {"the receiver's disk is full", "free space there and send again to resume"},
    {"the receiver cannot store it", "fix the receive directory and send again to resume"},
    {"the sender cannot read the source", "check the path and its permissions, and send again"},
    {"the source changed after the transfer began", "send again to transfer the new content"},
    {"the received bytes do not match the sender's hash", "send again"},
    {"it expired without progress and its partial data was deleted", "send again"},
    {"the key of the sender or the receiver was revoked", "enroll the revoked device again"},
    {"the sender has used up its quota at the receiver", "raise the quota there, or send later"},
}};
constexpr FailureText kUnknownResultExpiryText{
    "it expired without an answer, and the receiver may have delivered it",
    "send again, which makes no second copy"};
constexpr FailureText kUndecidedRenameText{
    "it was cancelled or has expired, but may have been delivered before an interruption",
    "look for that file in the directory that had this path"};
constexpr FailureText kUnwritableRecordText{
    "the sender cannot store its record in the state directory",
    "make that writable or free space there"};
constexpr FailureText kMissingMountText{
    "the file system of its directory is not mounted",
    "the sender waits until you mount it, or create that empty file to receive without the mount"};

const FailureText& get_failure_text(const TransferError& error) {
  if (error.is_mount_missing) return kMissingMountText;
  if (error.is_rename_undecided) return kUndecidedRenameText;
  if (error.is_record_unwritable) return kUnwritableRecordText;
  if (error.is_result_unknown && error.reason == TransferFailure::kExpired) {
    return kUnknownResultExpiryText;
  }
  return kFailureTexts.at(to_underlying(error.reason));
}

}  // namespace

TransferFailedEvent make_failed_event(const TransferRecord& record, const TransferError& error) {
  const FailureText& text = get_failure_text(error);
  std::string message = fmt::format(
      R"(transfer of "{}" {} {} failed: {})", escape_transfer_name(record.name),
      record.direction == TransferDirection::kOutgoing ? "to" : "from", record.peer, text.cause);
  if (!error.detail.empty()) message += fmt::format(" ({})", escape_transfer_name(error.detail));
  if (!text.remedy.empty()) message += fmt::format("; {}", text.remedy);
  return {record.id, record.direction, error.reason, std::move(message), record.peer, record.name};
}

TransferFailedEvent make_final_incoming_event(const TransferRecord& record) {
  TransferError error{record.failure};
  if (record.failure == TransferFailure::kSourceChanged) {
    error.detail = fmt::format("the {} bytes received stay in {} until they expire",
                               record.acknowledged.size, get_partial_path(record.path, record.id));
  } else if (!record.stored_name.empty() && !record.stored_name.starts_with('/')) {
    error = {.reason = TransferFailure::kReceiverIoError,
             .detail = fmt::format("{}/{}", record.path, record.stored_name),
             .is_rename_undecided = true};
  }
  return make_failed_event(record, error);
}

Error make_save_error(const TransferRecord& record, const Error& cause) {
  return {ErrorCode::kIo, fmt::format(R"(cannot store the transfer of "{}": {})",
                                      escape_transfer_name(record.name), cause.message)};
}

}  // namespace roamlink
