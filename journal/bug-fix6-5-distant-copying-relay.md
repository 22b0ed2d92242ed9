# Listeners lose frames after the crash of a near relay (open)

- **Found by:** A tester of the fix of groups-1 (a model).
- **Symptom:** With three of six servers 25 ms away, listeners lose up to 25% of the frames for 10 to 30 s.
- **Cause:** Not traced. A distant relay probably copies for listeners whose clock offset makes the first frame of a pair late.
- **Tried:** The speaker now leaves a relay whose hops make most listeners late. Listeners in
  the lab still lost up to 17%. Estimating an unprobed hop from the delay of the relay's own listeners did not end the loss in the lab either,
  and was not kept.
- **Test:** `tests/known_issues/test_group_after_near_relay_crash.py`, expected to fail.
