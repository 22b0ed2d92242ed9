# A call just after a link became slower was silent for 10 s

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** After a rise from 25 to 58 ms in both directions, a new call was silent for 9.6 s. Before the fix of calls-2, it
  was 1.6 s.
- **Cause:** The pool delay accepts a slower route only after 10 s, and nothing else was trusted.
- **Fix:** The relays' timestamps divide each link's latest extra delay between the directions, and responses carry the result. The
  outbound part counts while the connection's inbound delay and RTT are what they were at that measurement. Whether it is a queue
  does not matter then. The pool delay, on which rate control relies, is unchanged.
- **Test:** `SlowerLinkTest.CallThatStartsAtOnceIsAudibleAfterTwoSeconds`; `ClockOffsetQueueTest.DelayThatALinkHasGainedIsTrustedWithinASecond`
  and `OutdatedLinkExcessMakesNoFrameLate`.
- **Cost:** Such a call still loses its first 450 ms.
