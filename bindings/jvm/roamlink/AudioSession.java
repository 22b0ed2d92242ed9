package roamlink;

import java.io.Closeable;
import java.util.List;
import org.jetbrains.annotations.NotNull;

/**
 * One microphone and one loudspeaker for any number of calls of one endpoint. Thread-safe.
 *
 * <p>Samples are mono, at the session's sample rate. The session and its endpoint may be closed in
 * either order.
 */
public final class AudioSession implements Closeable {
  /** The label of a call that carries this library's audio. */
  public static final @NotNull String LABEL = "opus";

  private static final int MIN_BITRATE = 8_000;
  private static final int MAX_BITRATE = 32_000;
  /**
   * A recording is written in slices, so that a close ends it. Over 100 ms, so that each is paced.
   */
  private static final int RECORDING_SLICE_MS = 200;

  private final Handle endpointHandle;
  private final Handle handle;
  private final int sliceSampleCount;

  /** {@code sampleRate} is from 8,000 to 192,000 Hz. */
  public AudioSession(@NotNull Endpoint endpoint, int sampleRate) {
    Conversion.checkRange("sampleRate", sampleRate, 8_000, 192_000);
    sliceSampleCount = sampleRate * RECORDING_SLICE_MS / 1000;
    endpointHandle = endpoint.handle;
    long endpointPointer = endpointHandle.acquire();
    try {
      long pointer = NativeAudio.createSession(endpointPointer, sampleRate);
      handle = new Handle("the audio session", pointer, this::freeSession);
    } catch (RuntimeException | Error error) {
      endpointHandle.release();
      throw error;
    }
  }

  /** Returns the options with which {@code roamlink call} opens a call for audio. */
  public static @NotNull CallOptions createCallOptions() {
    CallOptions options = new CallOptions();
    options.label = LABEL;
    options.minBitrate = MIN_BITRATE;
    options.maxBitrate = MAX_BITRATE;
    return options;
  }

  /**
   * Plays {@code call} until it ends, and sends to it unless {@code isListenOnly}. The session
   * takes all of its frames, so ignore its {@link Event.FrameReady}.
   */
  public void addCall(@NotNull Call call, boolean isListenOnly) {
    handle.run(pointer -> NativeAudio.addCall(pointer, getCallId(call), isListenOnly));
  }

  public void addCall(@NotNull Call call) {
    addCall(call, false);
  }

  /** Leaves the call open. Blocks for up to 100 ms. */
  public void removeCall(@NotNull Call call) {
    handle.run(pointer -> NativeAudio.removeCall(pointer, getCallId(call)));
  }

  /**
   * Encodes samples that were just captured, and sends them. Up to 100 ms never wait. More are a
   * recording, which is sent in real time while this method blocks.
   */
  public void writeSamples(@NotNull short[] samples, int offset, int count) {
    checkBounds(samples, offset, count);
    int end = offset + count;
    int start = offset;
    do {
      int sliceStart = start;
      // The last slice includes the remainder, which alone would not be paced.
      int sliceCount = end - start < 2 * sliceSampleCount ? end - start : sliceSampleCount;
      handle.run(pointer -> NativeAudio.writeSamples(pointer, samples, sliceStart, sliceCount));
      start += sliceCount;
    } while (start < end);
  }

  public void writeSamples(@NotNull short[] samples) {
    writeSamples(samples, 0, samples.length);
  }

  /** Sends the remaining samples and marks the end of the talkspurt. Blocks for up to 40 ms. */
  public void endTalkspurt() {
    handle.run(NativeAudio::endTalkspurt);
  }

  /**
   * Fills the range with the mix of all speakers. Never waits: call it at the sound device's pace.
   */
  public void readSamples(@NotNull short[] samples, int offset, int count) {
    checkBounds(samples, offset, count);
    handle.run(pointer -> NativeAudio.readSamples(pointer, samples, offset, count));
  }

  public void readSamples(@NotNull short[] samples) {
    readSamples(samples, 0, samples.length);
  }

  public @NotNull List<@NotNull Speaker> listSpeakers() {
    return handle.apply(NativeAudio::listSpeakers);
  }

  /** Closes no call. Any thread may call it, also repeatedly. Later operations fail with CLOSED. */
  @Override
  public void close() {
    handle.close();
  }

  private void freeSession(long pointer) {
    NativeAudio.freeSession(pointer);
    endpointHandle.release();
  }

  private long getCallId(Call call) {
    if (call.handle != endpointHandle) {
      throw new RoamlinkException(
          ErrorCode.INVALID_ARGUMENT, call + " belongs to another endpoint");
    }
    return call.id;
  }

  private static void checkBounds(short[] samples, int offset, int count) {
    Conversion.checkRange("offset", offset, 0, samples.length);
    Conversion.checkRange("count", count, 0, samples.length - offset);
  }
}
