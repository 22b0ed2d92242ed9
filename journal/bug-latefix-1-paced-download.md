# latefix-1: slow map download on an idle link

- **Found by:** the tester of the late fixes (a model).
- **Symptom:** After the RTT rose from 50 to 150 ms, a map of 16 KB took 34 s instead of 2.6 s.
- **Cause:** All RTT above the lowest that the link ever had counted as a queue.
- **Fix:** An RTT that is the same before and after a pause becomes the link's minimum, and the
  first pause lasts at most 16 RTTs. The same map took 4.8 s.
- **Test:** `LargeMapTest.HigherRttWithoutQueueDoesNotStallDownload`.
- **Cost:** A download no longer yields to a queue of constant length. On a link with much jitter,
  it may still pause for several chunks before two RTTs agree.
