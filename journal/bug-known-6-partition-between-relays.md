# A partition between relays cost a listener 0.6 s

- **Found by:** The author of group calls (a model).
- **Symptom:** A listener returned to the failed hop twice before it got its own packets.
- **Cause:** An answer through its own relay ended the recovery, and nothing recorded the state of the hop.
- **Fix:** `DetourEstimator` attributes losses to the hop, and frames return to it only after an answer across it.
  On 128 kbit/s, the speaker's deferred checks of direct paths left together and overran the link in 4 of 30 simulated runs. They are
  now paced, and no run does.
- **Test:** `ChannelTest.ListenersSurviveAPartitionBetweenRelays` and `SixListenersHearASpeakerWithAThinUplink`.
- **Cost:** Up to four more requests per frame while a hop is in doubt.
- **Remainder:** Fixed frames of 80 bytes for six listeners still fail on 128 kbit/s: 89% are on time in
  `group_call_on_slow_uplink.toml`. A pair takes 23 ms
  to send and misses the deadline, and single frames fill 88% of the link before checks. It needs smaller entries.
