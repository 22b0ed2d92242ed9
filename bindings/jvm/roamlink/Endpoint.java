package roamlink;

import java.io.Closeable;
import java.io.File;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/**
 * A device's sockets and background threads, which exist until {@link #close}.
 *
 * <p>Thread-safe. Failures are {@link RoamlinkException}s, and diagnostics go to the logger
 * "roamlink" of java.util.logging.
 */
public final class Endpoint implements Closeable {
  final Handle handle;
  private final String name;
  /** By the name of each added link. Guarded by itself. */
  private final Map<String, Integer> linkIds = new HashMap<>();

  private Endpoint(long pointer, long binderKey) {
    handle = new Handle("the endpoint", pointer, freedPointer -> {
      Native.freeEndpoint(freedPointer);
      Callbacks.removeBinder(binderKey);
    });
    name = Native.getDeviceName(pointer);
  }

  /** Loads the identity, locks the state directory and starts to register. Blocks on the disk. */
  public static @NotNull Endpoint open(@NotNull EndpointOptions options) {
    long binderKey = Callbacks.addBinder(options.socketBinder);
    try {
      return new Endpoint(options.openEndpoint(binderKey), binderKey);
    } catch (RuntimeException error) {
      Callbacks.removeBinder(binderKey);
      throw error;
    }
  }

  /** Returns the version of the native library, such as "0.5.0". */
  public static @NotNull String getVersion() {
    return Native.getVersion();
  }

  public @NotNull String getName() {
    return name;
  }

  /**
   * Ends all calls and unlocks the state directory, which can take a second. Any thread may call
   * it, also repeatedly. Waiting threads and later operations fail with CLOSED.
   */
  @Override
  public void close() {
    handle.runIfOpen(Native::closeEndpoint);
    handle.close();
  }

  /** Returns the oldest event, or null if there is none. */
  public @Nullable Event pollEvent() {
    return takeEvent(0);
  }

  /** Returns the oldest event, or null after {@code timeout}. */
  public @Nullable Event waitEvent(@NotNull Duration timeout) throws InterruptedException {
    return InterruptibleWait.waitForResult(timeout, this::takeEvent);
  }

  /** Waits for an event without a time limit. */
  public @NotNull Event waitEvent() throws InterruptedException {
    return waitEvent(ChronoUnit.FOREVER.getDuration());
  }

  /**
   * Returns a descriptor that is readable while an event is queued. Do not read or close it, or
   * use it after {@link #close}.
   */
  public int getEventDescriptor() {
    return handle.apply(Native::getEventDescriptor);
  }

  /** Starts a call. Frames may be submitted at once. */
  public @NotNull Call openCall(@NotNull String peer, @NotNull CallOptions options) {
    return getCall(handle.apply(pointer -> options.openCall(pointer, new String[] {peer}, false)));
  }

  public @NotNull Call openCall(@NotNull String peer) {
    return openCall(peer, new CallOptions());
  }

  /** Starts a call among this device and up to 63 {@code members}, who are invited. */
  public @NotNull GroupCall openGroupCall(
      @NotNull Collection<@NotNull String> members, @NotNull CallOptions options) {
    String[] peers = Conversion.toArray(members);
    return new GroupCall(handle, handle.apply(pointer -> options.openCall(pointer, peers, true)));
  }

  public @NotNull Call getCall(long id) {
    return new Call(handle, id);
  }

  /**
   * Sends a file as {@code name} below the peer's receive directory, or resumes the stored
   * transfer with the same arguments.
   */
  public @NotNull Transfer sendFile(
      @NotNull String peer, @NotNull File file, @NotNull String name) {
    return getTransfer(
        handle.apply(pointer -> Native.sendFile(pointer, peer, file.getPath(), name)));
  }

  /** Sends a file under its own name. */
  public @NotNull Transfer sendFile(@NotNull String peer, @NotNull File file) {
    return sendFile(peer, file, "");
  }

  /** Opens or resumes an outgoing stream. {@link Event.StreamWritable} follows. */
  public @NotNull Transfer openStream(@NotNull String peer, @NotNull String name) {
    return getTransfer(handle.apply(pointer -> Native.openStream(pointer, peer, name)));
  }

  public @NotNull Transfer getTransfer(long id) {
    return new Transfer(handle, id);
  }

  /** Blocks until all earlier submissions, cancellations and confirmations are durable. */
  public void syncTransfers() {
    handle.run(Native::syncTransfers);
  }

  /** Returns the unfinished and the unconfirmed transfers. */
  public @NotNull List<@NotNull TransferStatus> listTransfers() {
    return handle.apply(Native::listTransfers);
  }

  public @NotNull List<@NotNull PathStatus> listPaths(@NotNull String peer) {
    return handle.apply(pointer -> Native.listPaths(pointer, peer));
  }

  /** Returns the {@code lookupId} of the {@link Event.LookupCompleted} that follows. */
  public long startLookup(@NotNull String peer) {
    return handle.apply(pointer -> Native.startLookup(pointer, peer));
  }

  /** Adds a link, or replaces the added link of the same name. */
  public void addLink(@NotNull LinkOptions options) {
    synchronized (linkIds) {
      linkIds.put(options.name, handle.apply(options::addLink));
    }
  }

  /** Removes the link that was added under {@code name}, if there is one. */
  public void removeLink(@NotNull String name) {
    synchronized (linkIds) {
      Integer id = linkIds.remove(name);
      if (id != null) {
        handle.runIfOpen(pointer -> Native.removeLink(pointer, id));
      }
    }
  }

  /** Adds an address at which {@code peer} may be reachable. */
  public void addPeerCandidate(@NotNull String peer, @NotNull InetSocketAddress address) {
    handle.run(
        pointer -> Native.addPeerCandidate(pointer, peer, Conversion.formatAddress(address)));
  }

  /**
   * States that UTC is now within {@code maxError} of {@code time}, as from a GNSS receiver.
   * Repeat it about once per second.
   */
  public void setTimeReference(@NotNull Instant time, @NotNull Duration maxError) {
    long unixTimeUs =
        Conversion.toMicroseconds(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
    long maxErrorUs = Conversion.toMicroseconds(maxError);
    handle.run(pointer -> Native.setTimeReference(pointer, unixTimeUs, maxErrorUs));
  }

  private Event takeEvent(long timeoutUs) {
    long pointer = handle.acquire();
    try {
      return Native.waitEvent(pointer, this, timeoutUs);
    } finally {
      handle.release();
    }
  }
}
