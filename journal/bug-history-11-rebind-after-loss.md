# A listener heard nothing for 2 s after a rebind that followed a loss burst

- **Found by:** The history tester (a model).
- **Symptom:** The gap was 1.5 to 2.5 s, against 0.1 s for the rebind alone.
- **Cause:** The burst used the one probe that a link may send in 400 ms, and the next request was discarded.
- **Fix:** A link that has been heard since its last probe may probe again after 200 ms, and an earlier request is
  deferred.
- **Test:** `PathRecoveryTest.ListenerProbesItsLinkAgainAfterASecondInterruption`.
- **Cost:** None measured.
