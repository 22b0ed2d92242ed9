package roamlink;

import org.jetbrains.annotations.NotNull;

/** A failure of the library, or an argument that it cannot represent. */
public final class RoamlinkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final @NotNull ErrorCode code;

  RoamlinkException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  RoamlinkException(int status, String message) {
    this(ErrorCode.fromStatus(status), message);
  }

  void throwUnlessClosed() {
    if (code != ErrorCode.CLOSED) {
      throw this;
    }
  }
}
