package roamlink;

import org.jetbrains.annotations.Nullable;

/** A device whose audio waits for {@link AudioSession#readSamples}. */
public final class Speaker extends Value {
  /** The {@link Call#getId} of its call. */
  public final long callId;
  /** The member of a group call, else null. */
  public final @Nullable String name;

  Speaker(long callId, String name) {
    this.callId = callId;
    this.name = name.isEmpty() ? null : name;
  }
}
