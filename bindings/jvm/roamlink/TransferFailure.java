package roamlink;

/** Why a transfer failed. roamlink/transfer_types.h describes each reason. */
public enum TransferFailure {
  CANCELLED,
  CANCELLED_BY_PEER,
  UNKNOWN_PEER,
  PEER_UNREACHABLE,
  REFUSED,
  INVALID_NAME,
  SIZE_LIMIT_EXCEEDED,
  TOO_MANY_TRANSFERS,
  DISK_FULL,
  RECEIVER_IO_ERROR,
  SOURCE_UNREADABLE,
  SOURCE_CHANGED,
  HASH_MISMATCH,
  EXPIRED,
  REVOKED,
  QUOTA_EXCEEDED,
  UNKNOWN
}
