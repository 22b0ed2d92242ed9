package roamlink;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** A counted pointer to a native object, which is freed once it is closed and no thread uses it. */
final class Handle {
  private final String description;
  private final long pointer;
  private final LongConsumer destructor;
  /** The running calls, the dependent objects, and 1 until {@link #close}. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final AtomicBoolean isClosed = new AtomicBoolean();

  Handle(String description, long pointer, LongConsumer destructor) {
    this.description = description;
    this.pointer = pointer;
    this.destructor = destructor;
  }

  /** Returns the pointer, which is valid until {@link #release}. */
  long acquire() {
    while (true) {
      int count = referenceCount.get();
      // The count reaches 0 only after isClosed is set.
      if (isClosed.get()) {
        throw new RoamlinkException(ErrorCode.CLOSED, description + " is closed");
      }
      if (referenceCount.compareAndSet(count, count + 1)) {
        return pointer;
      }
    }
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      destructor.accept(pointer);
    }
  }

  /**
   * Code that runs for each frame avoids this method, whose lambda is slow until it is compiled.
   */
  <T> T apply(LongFunction<T> function) {
    long acquiredPointer = acquire();
    try {
      return function.apply(acquiredPointer);
    } finally {
      release();
    }
  }

  void run(LongConsumer action) {
    apply(acquiredPointer -> {
      action.accept(acquiredPointer);
      return null;
    });
  }

  /** Like {@link #run}, but ignores the error CLOSED. */
  void runIfOpen(LongConsumer action) {
    try {
      run(action);
    } catch (RoamlinkException error) {
      error.throwUnlessClosed();
    }
  }

  void close() {
    if (!isClosed.getAndSet(true)) {
      release();
    }
  }
}
