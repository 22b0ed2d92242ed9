# Fan-out through a second relay silenced listeners

- **Found by:** The groups tester (a model).
- **Symptom:** With servers 24 ms apart, four of six listeners got 5% of the frames.
- **Cause:** No check crosses the hop between two relays, so it never counted against the deadline.
- **Fix:** The feedback of shared packets measures the hop for each listener. One that it would make late is served
  through its own relay. A listener also keeps pairing while the deadline allows it, since otherwise it costs a stream
  of its own.
- **Test:** `CaseTest` with `distant_fan_out_relays.toml`.
- **Cost:** Such listeners lose about 250 ms once in 10 minutes, while the hop is measured. The speaker sends one
  request for each of their relays.
