# A listener dropped timely frames when its requests took a distant relay

- **Found by:** `tests/lab/test_group_with_distant_relays.py`, after the change to [one clock per device](device-clock.md). It failed in 6 of 12 runs, with gaps
  of up to 2 s. Release 135b294 failed in 1 of 12 runs beside it, with 380 ms.
- **Symptom:** After a relay's crash, frames reached a listener through a distant copying relay in 86 ms. It dropped all of them, with a deadline of 110 ms.
- **Cause:** The listener's requests took 84 ms through the speaker's distant relay, and the answers 54 ms through its own near one. The midpoint of its round trips was
  14 ms too low. A common server gave the right offset, but the lower of two credible offsets counts, so the margin was in effect 30 ms instead of 16.
  The speaker knew nothing of that, and kept the hop.
- **Wrong guesses:** The machine's load, the leases and the recovery rules. The frames arrived, and the receiver's clock rejected them.
- **Fix:** The bindings' extra delays show by how much the request's relay is the longer way. For the fastest round trips, a common server may raise the offset by half of that.
  It never rises above the server's estimate, and nothing changes where the relays differ by less than 8 ms.
- **Test:** `UnequalRelaysTest`. In 150 seeds of `group_loses_near_relay.toml`, 6 lost a whole talkspurt of 236 frames before, and none after. The lab test then passed
  24 of 24 runs. The seed gate's range `groups` had the same counts before and after.
- **Open:** With 2 ms of jitter, about a third of those seeds still have a stream that loses over 15 consecutive frames, as before: mostly about 20, and at most 82.
  The cause is not analyzed. A speaker does not leave a hop on which a listener reports late frames.
