package roamlink;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;

/** The methods that the library's threads call. */
final class Callbacks {
  static final long NO_BINDER = 0;

  private static final Logger LOGGER = Logger.getLogger("roamlink");
  /**
   * Native code holds a key, not a reference: a close on the log thread finishes asynchronously.
   */
  private static final Map<Long, SocketBinder> BINDERS = new ConcurrentHashMap<>();
  private static final AtomicLong LAST_BINDER_KEY = new AtomicLong(NO_BINDER);

  private Callbacks() {}

  /** Returns the key of {@code binder}, which may be null. */
  static long addBinder(SocketBinder binder) {
    if (binder == null) {
      return NO_BINDER;
    }
    long key = LAST_BINDER_KEY.incrementAndGet();
    BINDERS.put(key, binder);
    return key;
  }

  static void removeBinder(long key) {
    BINDERS.remove(key);
  }

  static boolean bindSocket(long key, String linkName, int descriptor) {
    SocketBinder binder = BINDERS.get(key);
    if (binder == null) {
      return false;
    }
    try {
      binder.bindSocket(linkName, descriptor);
      return true;
    } catch (IOException | RuntimeException error) {
      LOGGER.log(Level.WARNING, "socketBinder failed for the link " + linkName, error);
      return false;
    }
  }

  static void writeLog(boolean isWarning, String message) {
    LOGGER.log(isWarning ? Level.WARNING : Level.FINE, message);
  }
}
