package roamlink;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** What {@link Endpoint#waitEvent} returns. The subclasses are nested here. */
public abstract class Event extends Value {
  Event() {}

  /** An event of one call. */
  public abstract static class CallEvent extends Event {
    public final @NotNull Call call;

    CallEvent(Endpoint endpoint, long id) {
      call = endpoint.getCall(id);
    }
  }

  /** An event of one file or stream. */
  public abstract static class TransferEvent extends Event {
    public final @NotNull Transfer transfer;

    TransferEvent(Endpoint endpoint, long id) {
      transfer = endpoint.getTransfer(id);
    }
  }

  /** An event of a library that is newer than this binding. Ignore it. */
  public static final class Unknown extends Event {
    Unknown() {}
  }

  /** The pool durably acknowledged this device's current addresses. */
  public static final class Registered extends Event {
    public final long version;

    Registered(long version) {
      this.version = version;
    }
  }

  /** A peer opened a call. Frames flow at once, unless {@link Call#decline} ends it. */
  public static final class IncomingCall extends CallEvent {
    /** The caller, or the owner of a group call. */
    public final @NotNull String peer;
    public final @NotNull String label;
    public final @NotNull Duration deadline;
    public final @NotNull Priority priority;
    public final int minBitrate;
    public final int maxBitrate;
    /** {@link Call#asGroupCall} applies. */
    public final boolean isGroup;

    IncomingCall(Endpoint endpoint, long id, String peer, String label, long deadlineUs,
        String priority, int minBitrate, int maxBitrate, boolean isGroup) {
      super(endpoint, id);
      this.peer = peer;
      this.label = label;
      this.deadline = Conversion.toDuration(deadlineUs);
      this.priority = Conversion.parseName(priority, Priority.NORMAL);
      this.minBitrate = minBitrate;
      this.maxBitrate = maxBitrate;
      this.isGroup = isGroup;
    }
  }

  /** The peer knows of a call that this device opened, and a path works. */
  public static final class CallConnected extends CallEvent {
    CallConnected(Endpoint endpoint, long id) {
      super(endpoint, id);
    }
  }

  /** Call {@link Call#pollFrame} until it returns null. */
  public static final class FrameReady extends CallEvent {
    FrameReady(Endpoint endpoint, long id) {
      super(endpoint, id);
    }
  }

  /** No path answers. The call stays open for 30 s. */
  public static final class CallHeld extends CallEvent {
    CallHeld(Endpoint endpoint, long id) {
      super(endpoint, id);
    }
  }

  /** A path answers again. */
  public static final class CallResumed extends CallEvent {
    CallResumed(Endpoint endpoint, long id) {
      super(endpoint, id);
    }
  }

  /** Frames are dropped because no path is fast enough. */
  public static final class DeadlineUnreachable extends CallEvent {
    /** The deadline that the best path would meet. */
    public final @NotNull Duration requiredDeadline;

    DeadlineUnreachable(Endpoint endpoint, long id, long requiredDeadlineUs) {
      super(endpoint, id);
      this.requiredDeadline = Conversion.toDuration(requiredDeadlineUs);
    }
  }

  /** The target bitrate has changed by a quarter, or has reached an end of its range. */
  public static final class TargetBitrate extends CallEvent {
    /** In bit/s. */
    public final int bitrate;

    TargetBitrate(Endpoint endpoint, long id, int bitrate) {
      super(endpoint, id);
      this.bitrate = bitrate;
    }
  }

  /** A link cannot carry the call at its minimum bitrate, so this talkspurt is dropped. */
  public static final class TalkspurtRefused extends CallEvent {
    TalkspurtRefused(Endpoint endpoint, long id) {
      super(endpoint, id);
    }
  }

  /** The share of this device's frames that reach the peer on time has changed. */
  public static final class ReceptionReport extends CallEvent {
    public final double onTimeRatio;

    ReceptionReport(Endpoint endpoint, long id, double onTimeRatio) {
      super(endpoint, id);
      this.onTimeRatio = onTimeRatio;
    }
  }

  /** A group call has a new member, or a member's status has changed. */
  public static final class GroupMember extends CallEvent {
    public final @NotNull Member member;

    GroupMember(Endpoint endpoint, long id, Member member) {
      super(endpoint, id);
      this.member = member;
    }
  }

  /** The last event of a call. */
  public static final class CallClosed extends CallEvent {
    public final @NotNull CloseReason reason;

    CallClosed(Endpoint endpoint, long id, String reason) {
      super(endpoint, id);
      this.reason = Conversion.parseName(reason, CloseReason.UNKNOWN);
    }
  }

  /** Answers {@link Endpoint#startLookup}. */
  public static final class LookupCompleted extends Event {
    public final long lookupId;
    public final @NotNull String peer;
    /** Null if the lookup found a record, which the last four fields describe. */
    public final @Nullable ErrorCode error;
    /** Describes {@code error}. */
    public final @Nullable String message;
    public final long version;
    public final boolean isStale;
    public final @NotNull Duration age;
    public final @NotNull List<Candidate> candidates;

    LookupCompleted(long lookupId, String peer, int status, String message, long version,
        boolean isStale, long ageUs, ArrayList<Candidate> candidates) {
      this.lookupId = lookupId;
      this.peer = peer;
      this.error = status == 0 ? null : ErrorCode.fromStatus(status);
      this.message = message.isEmpty() ? null : message;
      this.version = version;
      this.isStale = isStale;
      this.age = Conversion.toDuration(ageUs);
      this.candidates = Collections.unmodifiableList(candidates);
    }
  }

  /** The receiver accepted an outgoing transfer. Repeats on each new connection. */
  public static final class TransferStarted extends TransferEvent {
    public final long offsetBytes;
    public final long sizeBytes;

    TransferStarted(Endpoint endpoint, long id, long offsetBytes, long sizeBytes) {
      super(endpoint, id);
      this.offsetBytes = offsetBytes;
      this.sizeBytes = sizeBytes;
    }
  }

  /** The first {@code acknowledgedBytes} are durable at the receiver. */
  public static final class TransferProgress extends TransferEvent {
    public final long acknowledgedBytes;
    public final long sizeBytes;

    TransferProgress(Endpoint endpoint, long id, long acknowledgedBytes, long sizeBytes) {
      super(endpoint, id);
      this.acknowledgedBytes = acknowledgedBytes;
      this.sizeBytes = sizeBytes;
    }
  }

  /** The connection closed. The transfer is retried. */
  public static final class TransferInterrupted extends TransferEvent {
    TransferInterrupted(Endpoint endpoint, long id) {
      super(endpoint, id);
    }
  }

  /** The receiver lost acknowledged bytes. The transfer continues from {@code offsetBytes}. */
  public static final class TransferDataLost extends TransferEvent {
    public final long acknowledgedBytes;
    public final long offsetBytes;

    TransferDataLost(Endpoint endpoint, long id, long acknowledgedBytes, long offsetBytes) {
      super(endpoint, id);
      this.acknowledgedBytes = acknowledgedBytes;
      this.offsetBytes = offsetBytes;
    }
  }

  /** Repeats after a restart until {@link Transfer#confirm}. */
  public static final class TransferCompleted extends TransferEvent {
    public final long sizeBytes;

    TransferCompleted(Endpoint endpoint, long id, long sizeBytes) {
      super(endpoint, id);
      this.sizeBytes = sizeBytes;
    }
  }

  /** The transfer has ended without a confirmed delivery. */
  public static final class TransferFailed extends TransferEvent {
    public final @NotNull TransferFailure reason;
    public final @NotNull String message;

    TransferFailed(Endpoint endpoint, long id, String reason, String message) {
      super(endpoint, id);
      this.reason = Conversion.parseName(reason, TransferFailure.UNKNOWN);
      this.message = message;
    }
  }

  /** Repeats after a restart until {@link Transfer#confirm}. */
  public static final class FileReceived extends TransferEvent {
    public final @NotNull String peer;
    public final @NotNull String path;
    public final long sizeBytes;
    public final boolean isDirectory;

    FileReceived(
        Endpoint endpoint, long id, String peer, String path, long sizeBytes, boolean isDirectory) {
      super(endpoint, id);
      this.peer = peer;
      this.path = path;
      this.sizeBytes = sizeBytes;
      this.isDirectory = isDirectory;
    }
  }

  /** The first {@code offsetBytes} are durable at the sender, and the stream accepts more. */
  public static final class StreamWritable extends TransferEvent {
    public final long offsetBytes;

    StreamWritable(Endpoint endpoint, long id, long offsetBytes) {
      super(endpoint, id);
      this.offsetBytes = offsetBytes;
    }
  }

  /** A peer opened a stream. Request its bytes with {@link Transfer#readStream}. */
  public static final class IncomingStream extends TransferEvent {
    public final @NotNull String peer;
    public final @NotNull String name;

    IncomingStream(Endpoint endpoint, long id, String peer, String name) {
      super(endpoint, id);
      this.peer = peer;
      this.name = name;
    }
  }

  /** Answers {@link Transfer#readStream}. */
  public static final class StreamData extends TransferEvent {
    public final long offsetBytes;
    public final @NotNull byte[] data;
    public final boolean isEnd;

    StreamData(Endpoint endpoint, long id, long offsetBytes, byte[] data, boolean isEnd) {
      super(endpoint, id);
      this.offsetBytes = offsetBytes;
      this.data = data;
      this.isEnd = isEnd;
    }
  }
}
