# api2-4: a relayed call on a jittery link lost 9 to 19% of its frames

- **Found by:** the clients tester (a model). Its script was lost, so a search over links and deadlines in the simulator
  found the case again.
- **Symptom:** With 25 ms of delay and 70 ms of jitter on both links and a deadline of 300 ms, 86% of the frames were on
  time, against 98% in 0.2.0.
- **Cause:** The limit for unanswered media followed the RTT without jitter. It stayed at 300 ms while feedback took about
  that long, so leases lapsed all the time. In 0.2.0 the next relay's own 300 ms hid that; the fix of calls-8 removed them.
- **Fix:** For calls with a longer deadline, the limit follows the smoothed RTT (see also fix7-1).
- **Test:** `SlowPathTest.RelayedCallWithALongDeadlineKeepsItsLeaseOnAJitteryLink`.
- **Cost:** Such a call also gets P1's two further RTTs while a queue keeps its RTT above 220 ms.
