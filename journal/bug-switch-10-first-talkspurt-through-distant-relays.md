# switch-10: A group's first talkspurt loses frames through distant relays

- **Found by:** Repeats of `test_first_second_is_delivered_through_distant_relays`.
- **Symptom:** In 5 of 32 runs on 8 busy cores, one listener got 0.86 (four times) or 0.74 of the first second. The test expects 0.9.
- **Wrong guess:** A lease, because fix32-4 has gaps of 7 frames too.
- **Cause:** The speaker presumed the hop between two relays too slow, and sent to each listener's relay. A delay of about 10 ms then made a link contended, and a contended
  link accepts only a measurement. Frames took the hop, and were late until their first report had measured it: one round trip, or 7 frames.
- **Tried:** Within a talkspurt, `FanOutRouter` kept the presumption until a probe had crossed the hop. In 30 seeds with stalls of up to 14 ms, the longest gap fell from 280 to 0 ms,
  and the lab test passed 24 of 24 runs. In the seed gate, `unexplained_loss` fell from 12 to 10 in `groups`, but rose from 32 to 33 in `hidden_clock_steps`.
  The two new seeds, 4000044 and 4000135, had better on-time ratios, and their losses are not analyzed.
- **State:** Open. The test is unchanged, and marked as expected to fail.
- **Kept:** The fix is commit 67013e70, followed by its revert.
