# A relay's crash flooded a speaker's uplink

- **Found by:** The groups tester (a model).
- **Symptom:** The 15 listeners of a speaker with 500 kbit/s lost up to 2.5 s.
- **Cause:** Every listener recovered by itself, with copies on up to four paths and its own checks.
- **Fix:** When more than three recover at once on a link with a queue, each gets one path per link, which avoids the suspect relay, and all still
  share a request. The search waits one round trip for their feedback. A listener that has moved to a direct path returns
  only to a relay that has answered since; without that, the fewer copies made an outage of the pool cost 440 ms.
- **Test:** `ChannelTest.RelayCrashDoesNotFloodTheUplinkOfALargeGroup`, `ListenersWithOneLinkFailOverToDirectPaths`
  and `ListenersDoNotReturnToRelaysThatFailedEarlyInATalkspurt`.
- **Cost:** If the whole pool fails while the link has a queue, more than eight listeners get direct copies one round trip later.
- **Remainder:** In the lab, the longest gap fell from 791 ms to 355 ms. Listeners that also have a direct path still
  take it and fill an uplink of 500 kbit/s, for a median of 1.2 s instead of 6.4 s (simulated, 12 seeds). Limiting copies before a queue shows
  helped, but caused fix6-3. Withholding all direct copies for one
  round trip helped there, but their leases lapsed when the whole pool failed, which cost 360 ms on any uplink.
  Some stay direct for 6 s, because the flood has raised their relay paths' delay estimates. Comparing those paths by their base delay,
  with or without the hysteresis against drift, left 21 of 24 runs above 300 ms, and was not kept.
