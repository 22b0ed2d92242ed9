package roamlink;

import java.nio.ByteBuffer;
import org.jetbrains.annotations.NotNull;

/** A file or a stream. It is stored, and continues after a restart. Thread-safe. */
public final class Transfer extends Session {
  /** Limits the copy that one {@link #writeStream} makes. */
  private static final int MAX_WRITE_SIZE = 256 * 1024;

  Transfer(Handle handle, long id) {
    super("Transfer", handle, id);
  }

  public long getId() {
    return id;
  }

  /** Ends the transfer and deletes its partial data. */
  public void cancel() {
    handle.run(pointer -> Native.cancelTransfer(pointer, id));
  }

  /** Records that the completion, the received file or the end of the stream was handled. */
  public void confirm() {
    handle.run(pointer -> Native.confirmTransfer(pointer, id));
  }

  /**
   * Appends a prefix of {@code data} at {@code offset}, the count of bytes written before. Advances
   * the position of {@code data}, and returns the size of the prefix. After 0, wait for {@link
   * Event.StreamWritable}.
   */
  public int writeStream(long offset, @NotNull ByteBuffer data) {
    Conversion.checkUnsigned("offset", offset);
    byte[] prefix = new byte[Math.min(data.remaining(), MAX_WRITE_SIZE)];
    data.duplicate().get(prefix);
    int writtenSize = handle.apply(pointer -> Native.writeStream(pointer, id, offset, prefix));
    data.position(data.position() + writtenSize);
    return writtenSize;
  }

  public void finishStream() {
    handle.run(pointer -> Native.finishStream(pointer, id));
  }

  /** Requests bytes of an incoming stream. One {@link Event.StreamData} follows. */
  public void readStream(long offset, int maxSize) {
    Conversion.checkUnsigned("offset", offset);
    Conversion.checkUnsigned("maxSize", maxSize);
    handle.run(pointer -> Native.readStream(pointer, id, offset, maxSize));
  }
}
