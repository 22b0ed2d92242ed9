import java.io.File;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import roamlink.CallOptions;
import roamlink.Endpoint;
import roamlink.EndpointOptions;
import roamlink.ErrorCode;
import roamlink.Event;
import roamlink.RoamlinkException;

/**
 * The devices and assertions of the cases. Usage: Fixture CLASS METHOD DEVICES_DIRECTORY
 * OUTPUT_DIRECTORY
 */
public class Fixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  /** Has characters of two, three and four bytes. The last differs in modified UTF-8. */
  static final String UNICODE_TEXT = "é水🚒";

  static File devicesDirectory;
  static File outputDirectory;

  /** Leaves endpoints open, which must not keep the JVM from exiting. */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    devicesDirectory = new File(arguments[2]);
    outputDirectory = new File(arguments[3]);
    Class.forName(arguments[0]).getDeclaredMethod(arguments[1]).invoke(null);
  }

  static EndpointOptions createOptions(String name) {
    EndpointOptions options = new EndpointOptions();
    options.stateDirectory = new File(devicesDirectory, name);
    return options;
  }

  static Endpoint openEndpoint(String name, Consumer<EndpointOptions> configure) throws Exception {
    EndpointOptions options = createOptions(name);
    configure.accept(options);
    Endpoint endpoint = Endpoint.open(options);
    waitForEvent(endpoint, Event.Registered.class);
    return endpoint;
  }

  static Endpoint openEndpoint(String name) throws Exception {
    return openEndpoint(name, options -> {});
  }

  /** Returns options whose deadline a busy machine meets. */
  static CallOptions relaxDeadline(CallOptions options) {
    options.deadline = Duration.ofSeconds(1);
    return options;
  }

  /** Calls {@code function} until its result is neither null nor false. */
  static <T> T waitUntil(String description, Callable<T> function) throws Exception {
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < TIMEOUT.toNanos()) {
      T result = function.call();
      if (result != null && !Boolean.FALSE.equals(result)) {
        return result;
      }
      Thread.sleep(5);
    }
    throw new AssertionError("timed out waiting for " + description);
  }

  /** Discards the events of other types. */
  static <T extends Event> T waitForEvent(Endpoint endpoint, Class<T> type) throws Exception {
    return waitUntil(type.getName(), () -> {
      Event event = endpoint.waitEvent(Duration.ofSeconds(1));
      return type.isInstance(event) ? type.cast(event) : null;
    });
  }

  /** Returns the task of a new thread that calls {@code function}. */
  static <T> FutureTask<T> startThread(Callable<T> function) {
    FutureTask<T> task = new FutureTask<>(function);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return task;
  }

  /** Repeats {@code action} on a new thread until it fails, and gives the error's code. */
  static FutureTask<ErrorCode> repeatUntilFailure(Callable<?> action) {
    return startThread(() -> {
      try {
        while (true) {
          action.call();
        }
      } catch (RoamlinkException error) {
        return error.code;
      }
    });
  }

  static <T> T getResult(FutureTask<T> task) throws Exception {
    return task.get(TIMEOUT.getSeconds(), TimeUnit.SECONDS);
  }

  static void assertEquals(Object expected, Object actual) {
    if (!Objects.deepEquals(expected, actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }

  static void assertTrue(boolean condition) {
    assertEquals(true, condition);
  }

  static <T extends Throwable> T assertThrows(Class<T> type, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException error) {
      return type.cast(error);
    }
    throw new AssertionError("expected " + type.getName());
  }

  static void assertFails(ErrorCode expectedCode, String expectedText, Runnable action) {
    RoamlinkException error = assertThrows(RoamlinkException.class, action);
    if (error.code != expectedCode || !error.getMessage().contains(expectedText)) {
      throw new AssertionError(
          "expected " + expectedCode + " with '" + expectedText + "', got " + error.code, error);
    }
  }
}
