package roamlink;

/** The failures of roamlink_status, in its order. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  NOT_FOUND,
  ALREADY_EXISTS,
  LIMIT_EXCEEDED,
  UNAVAILABLE,
  PERMISSION_DENIED,
  CORRUPT_DATA,
  UNSUPPORTED_VERSION,
  IO_ERROR,
  CLOSED,
  TIMEOUT,
  INTERNAL_ERROR;

  static ErrorCode fromStatus(int status) {
    return status <= values().length ? values()[status - 1] : INTERNAL_ERROR;
  }
}
