# One server's reboot silenced new calls to a phone with a queue (partly fixed)

Fixed, except for a queue in every round trip since a suspend, with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

- **Found by:** the core tester (a model).
- **Symptom:** A new call delivered no frame in 30 s. So did one after the queue had lasted 8 minutes.
- **Cause:** The rebooted relay could not tell the queue's direction, and the link reported the least that any relay knew.
- **Fix:** A relay that knows only the sum no longer hides the direction that others know. Still open: clocks may drift by 200 ppm, so after
  minutes without an idle round trip no timestamp shows which direction has the queue. Assuming one would make frames late.
- **Test:** `BaseRttEstimatorTest.RelayThatRebootedHidesNoDirectionThatAnotherKnows`; for the remainder, `tests/known_issues/test_queue_without_direction.py`.
- **Cost:** None measured.
