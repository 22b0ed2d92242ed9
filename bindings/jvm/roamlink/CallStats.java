package roamlink;

/** The counters of one call. See roamlink/call_types.h. */
public final class CallStats extends Value {
  public final long submittedFrameCount;
  public final long unsentFrameCount;
  public final long redundantCopyCount;
  public final long deliveredFrameCount;
  public final long missedFrameCount;
  public final long lateCopyCount;
  public final long refusedFrameCount;
  public final long peerOnTimeFrameCount;

  CallStats(long submittedFrameCount, long unsentFrameCount, long redundantCopyCount,
      long deliveredFrameCount, long missedFrameCount, long lateCopyCount, long refusedFrameCount,
      long peerOnTimeFrameCount) {
    this.submittedFrameCount = submittedFrameCount;
    this.unsentFrameCount = unsentFrameCount;
    this.redundantCopyCount = redundantCopyCount;
    this.deliveredFrameCount = deliveredFrameCount;
    this.missedFrameCount = missedFrameCount;
    this.lateCopyCount = lateCopyCount;
    this.refusedFrameCount = refusedFrameCount;
    this.peerOnTimeFrameCount = peerOnTimeFrameCount;
  }
}
