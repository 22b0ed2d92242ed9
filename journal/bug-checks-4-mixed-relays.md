# Frames are late when request and answer use relays at different distances

- **Found by:** fuzz seeds 3201596 and 3302058 at commit c4a723c, traced by the fixer of the promise check (a model).
- **Symptom:** Frames after 110 to 113.4 ms. The scenario of 3302058 has one in 32 of 1,160 seeds at commit 49baef5.
- **Cause:** A round trip leaves through a near relay in 45 ms and returns through a distant one in 85 ms. It does not count as mixed,
  since the extra delays of the two phones count from different relays, and half of it matches an overestimated pool delay. The
  estimate is then 20 ms too high, with a margin of 16 ms. In 3302058, `raise_upper_bound` replaced a correct estimate by that one.
- **Fix:** `raise_upper_bound` waits for the plateau when the ends measured different relays. In the other cases, the request went through a relay
  that only the peer had measured. A relay common to both links now gives the answer's detour, which counts as no outbound delay.
  Of 1,000 seeds of the scenario, 20 had late frames before, and none has now.
- **Tried:** Counting every answer through another relay as mixed if the link is bound to the request's relay left 30 of the 32.
- **Test:** `ClockOffsetQueueTest.AnswersThroughAMoreDistantRelayMakeNoFrameLateAtOnce`, `AnswersThroughAMoreDistantRelayNeverMakeAFrameLate` and `RelayDistanceTest`.
- **Cost:** That scenario's on-time ratio falls from 0.934 to 0.929.
