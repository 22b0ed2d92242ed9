package roamlink;

import java.time.Duration;
import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** Describes a received frame, whose payload is in the buffer that the application passed. */
public final class Frame extends Value {
  /** Counts the peer's frames from 0. A skipped value is a lost frame. */
  public final long sequence;
  /** The estimated time since the peer submitted the frame. */
  public final @NotNull Duration age;
  /** The call's deadline, which either end may have changed. */
  public final @NotNull Duration deadline;
  /** Of the payload, in bytes. */
  public final int size;
  /** The payload is the sender's {@link FrameOptions#fallbackPayload}. */
  public final boolean isFallback;
  /** A pause follows, which is no loss. */
  public final boolean endsTalkspurt;
  /** The sender in a group call, else null. */
  public final @Nullable String speaker;

  final boolean isExpired;

  /** Both times are on the clock of {@link System#nanoTime}. */
  Frame(long sequence, long submitTimeUs, long expiryTimeUs, long deadlineUs, int size,
      boolean isFallback, boolean endsTalkspurt, String speaker) {
    this.sequence = sequence;
    this.deadline = Conversion.toDuration(deadlineUs);
    this.size = size;
    this.isFallback = isFallback;
    this.endsTalkspurt = endsTalkspurt;
    this.speaker = speaker;
    long nowUs = System.nanoTime() / 1000;
    this.age = Conversion.toDuration(nowUs - submitTimeUs);
    this.isExpired = nowUs > expiryTimeUs;
  }
}
