package roamlink;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Splits a native wait, which {@link Thread#interrupt} cannot end, into short ones. */
final class InterruptibleWait {
  /** The longest delay of an interrupt. A result or a close ends a native wait at once. */
  private static final long MAX_SLICE_US = 200_000;

  private InterruptibleWait() {}

  /** Calls {@code wait} with timeouts in microseconds until it has a result; else returns null. */
  static <T> T waitForResult(Duration timeout, LongFunction<T> wait) throws InterruptedException {
    long timeoutUs = Math.max(Conversion.toMicroseconds(timeout), 0);
    long startNs = System.nanoTime();
    long remainingUs = timeoutUs;
    do {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      T result = wait.apply(Math.min(remainingUs, MAX_SLICE_US));
      if (result != null) {
        return result;
      }
      remainingUs = timeoutUs - TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs);
    } while (remainingUs > 0);
    return null;
  }
}
