package roamlink;

import java.time.Duration;
import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** The settings of a call. {@link AudioSession#createCallOptions} gives those for audio. */
public final class CallOptions {
  /** Passed to the peer's application, for example to name the codec. */
  public @NotNull String label = "";
  public @NotNull Priority priority = Priority.NORMAL;
  /** The longest time from submission to delivery, in both directions. Null means 110 ms. */
  public @Nullable Duration deadline;
  /** The range of {@link Call#getTargetBitrate}, in bit/s. Zero means frames of a fixed size. */
  public int minBitrate;
  public int maxBitrate;

  long openCall(long endpoint, String[] peers, boolean isGroup) {
    Conversion.checkUnsigned("minBitrate", minBitrate);
    Conversion.checkUnsigned("maxBitrate", maxBitrate);
    long deadlineUs = 0;
    if (deadline != null) {
      deadlineUs = Conversion.toMicroseconds(deadline);
      if (deadlineUs <= 0) {
        throw new RoamlinkException(
            ErrorCode.INVALID_ARGUMENT, "deadline must be positive, got " + deadline);
      }
    }
    return Native.openCall(endpoint, peers, isGroup, label, Conversion.formatName(priority),
        deadlineUs, minBitrate, maxBitrate);
  }
}
