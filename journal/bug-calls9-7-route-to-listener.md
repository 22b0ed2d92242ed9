# A call stayed on a relay whose route to the listener had failed, or was slow or lossy

This covers calls9-7, core10-6 and core10-7.

- **Found by:** independent tests of two-party calls and of the call core.
- **Symptom:** Beside two clean relays, a failed route cost 360 to 400 ms, a slow one silenced the call for good, and a lossy one kept losing frames.
- **Cause:** The relay kept answering the speaker, with the listener's last status. The listener took the route's delay and loss for those of its link, so they applied
  to every relay.
- **Fix:** A relay omits the status once a requested link report is late on every selected link, and the speaker then judges by the unanswered age. `RelayTrials`
  moves late or lost frames to another relay, with a backoff in case the link is at fault.
- **Tried:** The listener's reported queue alone started no trial for a rise of 60 ms: it showed for 100 ms, and was then adopted as a longer route. Feedback
  without slack cut that case from 98 lost frames to 23.
  Trials between relays that were all too slow delayed the move to a gateway by a second, so the other relay must fit the deadline by the listener's candidates.
- **Result:** In virtual time, a failed route costs at most 15 frames, against 18 to 19. A slow route costs 460 ms, which misses P2's 300 ms. Loss shows only in the next reception report, after 1 to 2 s.
- **Cost:** A listener on a bad link causes a change of relays at intervals of up to 30 s. Two seeds of `peak_tower_failure` at scale 0.025 had 0.9884 and 0.9872 of the frames on time, against 0.9883 and 0.9860 without trials.
- **Test:** `SilentListenerTest.SpeakerLeavesARelay*`.
