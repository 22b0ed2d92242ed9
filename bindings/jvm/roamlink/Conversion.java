package roamlink;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Converts values to and from the types of the C API. */
final class Conversion {
  private Conversion() {}

  /** Called by native code for every string argument. */
  static byte[] encodeText(String text) {
    if (text.indexOf(0) >= 0 || !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new RoamlinkException(ErrorCode.INVALID_ARGUMENT,
          "the string '" + text.replace("\0", "\\0") + "' has a NUL or an unpaired surrogate");
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** Called by native code for every string result. */
  static String decodeText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  static String[] toArray(Collection<String> strings) {
    return strings.toArray(new String[0]);
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Returns {@code fallback} for a name that a newer library has added. */
  static <T extends Enum<T>> T parseName(String name, T fallback) {
    try {
      return Enum.valueOf(fallback.getDeclaringClass(), name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException error) {
      return fallback;
    }
  }

  static String formatAddress(InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw new RoamlinkException(
          ErrorCode.INVALID_ARGUMENT, "the address " + address + " is unresolved");
    }
    // The link determines the scope of a link-local address.
    String host = address.getAddress().getHostAddress().split("%")[0];
    return (address.getAddress() instanceof Inet6Address ? "[" + host + "]" : host) + ":"
        + address.getPort();
  }

  /** Saturates at the limits of a long. */
  static long toMicroseconds(Duration duration) {
    if (duration == Duration.ZERO) {
      return 0;
    }
    long wholeUs = TimeUnit.SECONDS.toMicros(duration.getSeconds());
    long fractionUs = TimeUnit.NANOSECONDS.toMicros(duration.getNano());
    return Math.min(wholeUs, Long.MAX_VALUE - fractionUs) + fractionUs;
  }

  static Duration toDuration(long microseconds) {
    return Duration.ofNanos(microseconds * 1000);
  }

  static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new RoamlinkException(ErrorCode.INVALID_ARGUMENT,
          name + " must be from " + min + " to " + max + ", got " + value);
    }
  }

  static void checkUnsigned(String name, long value) {
    if (value < 0) {
      throw new RoamlinkException(
          ErrorCode.INVALID_ARGUMENT, name + " must not be negative, got " + value);
    }
  }
}
