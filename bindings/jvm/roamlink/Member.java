package roamlink;

import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** Another member of a group call. */
public final class Member extends Value {
  public enum State { CONNECTING, CONNECTED, HELD, DISCONNECTED, LEFT, UNKNOWN }

  public final @NotNull String name;
  public final @NotNull State state;
  /** Why the member is disconnected or has left, else null. */
  public final @Nullable CloseReason reason;
  public final boolean canHear;

  Member(String name, String state, String reason, boolean canHear) {
    this.name = name;
    this.state = Conversion.parseName(state, State.UNKNOWN);
    this.reason = reason.isEmpty() ? null : Conversion.parseName(reason, CloseReason.UNKNOWN);
    this.canHear = canHear;
  }
}
