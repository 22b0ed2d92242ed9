package roamlink;

import java.time.Duration;
import org.jetbrains.annotations.NotNull;

/** One path to a peer. */
public final class PathStatus extends Value {
  public enum Role { ACTIVE, STANDBY, OTHER, UNKNOWN }

  /** The name of the local link. */
  public final @NotNull String link;
  /** "IP:PORT". */
  public final @NotNull String remote;
  public final @NotNull CandidateKind kind;
  public final @NotNull Role role;
  public final @NotNull Duration roundTripTime;
  public final double lossRatio;
  public final boolean hasLease;

  PathStatus(String link, String remote, String kind, String role, long roundTripTimeUs,
      double lossRatio, boolean hasLease) {
    this.link = link;
    this.remote = remote;
    this.kind = Conversion.parseName(kind, CandidateKind.UNKNOWN);
    this.role = Conversion.parseName(role, Role.UNKNOWN);
    this.roundTripTime = Conversion.toDuration(roundTripTimeUs);
    this.lossRatio = lossRatio;
    this.hasLease = hasLease;
  }
}
