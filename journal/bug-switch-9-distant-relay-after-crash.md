# switch-9: A path of 82 ms delivers few frames after the near relay's crash

- **Found by:** Repeats of `test_call_continues_through_a_distant_relay`, which switch-6 lists as failing only on a busy machine.
- **Symptom:** In 6 of 16 runs on 8 busy cores, the listener got 14 to 102 of 150 frames. The test expects 135.
- **State:** Open. The test is unchanged, and marked as expected to fail.
