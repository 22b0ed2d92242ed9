package roamlink;

/** Why a call ended. roamlink/call_types.h describes each reason. */
public enum CloseReason {
  LOCAL_CLOSE,
  PEER_CLOSE,
  UNKNOWN_PEER,
  PEER_UNREACHABLE,
  HOLD_EXPIRED,
  PEER_RESTARTED,
  REVOKED,
  DECLINED,
  UNSUPPORTED_VERSION,
  UNSUPPORTED_FORMAT,
  UNKNOWN
}
