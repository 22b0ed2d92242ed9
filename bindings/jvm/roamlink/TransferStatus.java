package roamlink;

import org.jetbrains.annotations.NotNull;

/** An unfinished or unconfirmed transfer. */
public final class TransferStatus extends Value {
  public enum Direction { OUTGOING, INCOMING, UNKNOWN }

  public enum State { WAITING, ACTIVE, SUSPENDED, COMPLETED, UNKNOWN }

  /** For {@link Endpoint#getTransfer}. */
  public final long id;
  public final @NotNull Direction direction;
  public final @NotNull State state;
  public final @NotNull String peer;
  public final @NotNull String name;
  public final long sizeBytes;
  public final long acknowledgedBytes;
  public final double bytesPerSecond;

  TransferStatus(long id, String direction, String state, String peer, String name, long sizeBytes,
      long acknowledgedBytes, double bytesPerSecond) {
    this.id = id;
    this.direction = Conversion.parseName(direction, Direction.UNKNOWN);
    this.state = Conversion.parseName(state, State.UNKNOWN);
    this.peer = peer;
    this.name = name;
    this.sizeBytes = sizeBytes;
    this.acknowledgedBytes = acknowledgedBytes;
    this.bytesPerSecond = bytesPerSecond;
  }
}
