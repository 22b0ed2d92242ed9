# Fan-out through a second relay silenced listeners

- **Found by:** The groups tester (a model).
- **Symptom:** With servers 24 ms apart, four of six listeners got 5% of the frames. After a first fix, which
  measured the hop with frames, they still lost 300 ms of the first talkspurt.
- **Cause:** No check crosses the hop between two relays, so it never counted against the deadline.
- **Fix:** `DetourProber` sends one challenge across the hop and one on the path itself, before anybody talks. A listener
  that the difference would make late is served through its own relay. A single challenge, compared with the path's
  base delay, took the queue of a 128 kbit/s uplink for the hop and lowered its on-time ratio from 0.98 to 0.83.
- **Test:** `ChannelTest.FirstTalkspurtIsOnTimeThroughDistantRelays`, and `CaseTest` with `distant_fan_out_relays.toml`.
- **Cost:** Two checks for each listener, repeated each second of talk while the hop is too slow. The speaker then sends one
  request for each relay.
