package roamlink;

import org.jetbrains.annotations.NotNull;

/** An address at which a peer may be reachable. */
public final class Candidate extends Value {
  public final @NotNull CandidateKind kind;
  /** "IP:PORT". */
  public final @NotNull String address;

  Candidate(String kind, String address) {
    this.kind = Conversion.parseName(kind, CandidateKind.UNKNOWN);
    this.address = address;
  }
}
