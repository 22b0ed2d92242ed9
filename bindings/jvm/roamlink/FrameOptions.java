package roamlink;

import java.time.Duration;
import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** The settings of one frame. An instance can be reused. */
public final class FrameOptions {
  /** The time that the frame has already waited. It counts against the deadline. */
  public @NotNull Duration age = Duration.ZERO;
  /** A pause follows. */
  public boolean endsTalkspurt;
  /** A second, smaller encoding of the frame, which copies on other paths carry. */
  public @Nullable byte[] fallbackPayload;
}
