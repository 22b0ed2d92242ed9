package roamlink;

import java.io.Closeable;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** A call of an {@link Endpoint}. Thread-safe, but a buffer must have one user at a time. */
public class Call extends Session implements Closeable {
  /** In bytes. */
  public static final int MAX_FRAME_SIZE = 960;

  private static final FrameOptions DEFAULT_FRAME_OPTIONS = new FrameOptions();
  /** Native code accesses only direct buffers, so frames of other buffers pass through this one. */
  private static final ThreadLocal<ByteBuffer> STAGING_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(MAX_FRAME_SIZE));

  Call(Handle handle, long id) {
    super("Call", handle, id);
  }

  public final long getId() {
    return id;
  }

  /** Returns this call with the methods of a group call, which fail if it is none. */
  public final @NotNull GroupCall asGroupCall() {
    return new GroupCall(handle, id);
  }

  /** Submits the remaining bytes of {@code payload}, and advances its position. Never waits. */
  public final void sendFrame(@NotNull ByteBuffer payload, @NotNull FrameOptions options) {
    int size = payload.remaining();
    if (size > MAX_FRAME_SIZE) {
      throw new RoamlinkException(ErrorCode.LIMIT_EXCEEDED,
          "frame size " + size + " exceeds the limit of " + MAX_FRAME_SIZE + " bytes");
    }
    ByteBuffer source = payload.isDirect() ? payload : getStagingBuffer().put(payload.duplicate());
    int offset = payload.isDirect() ? payload.position() : 0;
    long ageUs = Conversion.toMicroseconds(options.age);
    long pointer = handle.acquire();
    try {
      Native.sendFrame(
          pointer, id, source, offset, size, ageUs, options.endsTalkspurt, options.fallbackPayload);
    } finally {
      handle.release();
    }
    payload.position(payload.limit());
  }

  public final void sendFrame(@NotNull ByteBuffer payload) {
    sendFrame(payload, DEFAULT_FRAME_OPTIONS);
  }

  /**
   * Puts the payload of the next frame into {@code destination}, which must have {@link
   * #MAX_FRAME_SIZE} bytes remaining. Returns null if no frame is queued or the call has ended.
   */
  public final @Nullable Frame pollFrame(@NotNull ByteBuffer destination) {
    try {
      return takeFrame(destination, 0);
    } catch (RoamlinkException error) {
      error.throwUnlessClosed();
      return null;
    }
  }

  /** Like {@link #pollFrame}, but waits up to {@code timeout} while the call is open. */
  public final @Nullable Frame receiveFrame(
      @NotNull ByteBuffer destination, @NotNull Duration timeout) throws InterruptedException {
    try {
      return InterruptibleWait.waitForResult(
          timeout, timeoutUs -> takeFrame(destination, timeoutUs));
    } catch (RoamlinkException error) {
      error.throwUnlessClosed();
      return null;
    }
  }

  /**
   * Returns the bitrate, in bit/s, at which to encode the next frame; 0 if the call has no range.
   */
  public final int getTargetBitrate() {
    return handle.apply(pointer -> Native.getTargetBitrate(pointer, id));
  }

  /** Changes the deadline of both directions. */
  public final void setDeadline(@NotNull Duration deadline) {
    handle.run(pointer -> Native.setCallDeadline(pointer, id, Conversion.toMicroseconds(deadline)));
  }

  public final @NotNull CallStats getStats() {
    return handle.apply(pointer -> Native.getCallStats(pointer, id));
  }

  /** Ends an incoming call with the reason DECLINED at both ends. */
  public final void decline() {
    handle.run(pointer -> Native.declineCall(pointer, id));
  }

  /** Ends the call with the reason UNSUPPORTED_FORMAT at both ends. Declines a group call. */
  public final void rejectFormat() {
    handle.run(pointer -> Native.rejectCallFormat(pointer, id));
  }

  /** Ends the call, unless it has ended. Leaving a group call can take 250 ms. */
  @Override
  public final void close() {
    handle.runIfOpen(pointer -> Native.closeCall(pointer, id));
  }

  private Frame takeFrame(ByteBuffer destination, long timeoutUs) {
    int position = destination.position();
    if (destination.isReadOnly() || destination.limit() - position < MAX_FRAME_SIZE) {
      throw new RoamlinkException(ErrorCode.INVALID_ARGUMENT,
          "destination must be writable and have " + MAX_FRAME_SIZE + " bytes remaining, got "
              + destination);
    }
    ByteBuffer target = destination.isDirect() ? destination : getStagingBuffer();
    int offset = destination.isDirect() ? position : 0;
    Frame frame;
    long pointer = handle.acquire();
    try {
      frame = Native.receiveFrame(pointer, id, timeoutUs, target, offset);
      // A garbage collection stops this thread only after the native code has taken a frame.
      while (frame != null && frame.isExpired) {
        frame = Native.receiveFrame(pointer, id, 0, target, offset);
      }
    } finally {
      handle.release();
    }
    if (frame != null) {
      if (target != destination) {
        target.get(destination.array(), destination.arrayOffset() + position, frame.size);
      }
      destination.position(position + frame.size);
    }
    return frame;
  }

  private static ByteBuffer getStagingBuffer() {
    ByteBuffer buffer = STAGING_BUFFER.get();
    buffer.clear();
    return buffer;
  }
}
