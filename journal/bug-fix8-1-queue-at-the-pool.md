# Delay that both directions had gained silenced direct calls (fix8-1, fix8-2)

- **Found by:** the tester of the clock fixes (a model).
- **Symptom:** With 80 ms of queue at the servers, a direct call of 70 ms delivered nothing. On a link that had become slower, a new call was silent for 13 s.
- **Cause:** The fix of core4-1 subtracted the excess of both directions from a direct path's RTT.
- **Fix:** Only the difference between the directions is subtracted.
- **Test:** `ClockOffsetQueueTest.EqualExcessInBothDirectionsCostsNoFrameOnADirectPath`.
