# clients9-14: the start of a new SSRC was dropped behind a burst

- **Found by:** an independent test of the clients and connectors, and an independent test of cases from public bug reports (field2-9).
- **Symptom:** 0.64 s of 1 s were heard, with a false warning.
- **Cause:** The proof needed an empty queue, and only one packet was kept.
- **Fix:** Each source queues its packets until the current one sends again or runs out.
- **Cost:** The new source inherits the queue's delay.
- **Test:** `RtpReceiverTest.QueuesANewSsrcBehindTheBurstOfThePreviousOne`.
