# core10-8, core10-9: A listener kept a slow downlink beside a timely gateway or metered link

- **Found by:** An independent test of downlinks that degrade without failing.
- **Symptom:** The listener heard 1 to 30% of the frames beside a standby gateway, and 83 to 86% beside a metered link.
- **Cause:** The relay follows the ranking of the listener. That put a gateway below any link that was up, and kept the cost of a metered link after late frames.
- **Fix:** For 5 minutes after late frames, or after a shortage or a queue of over 50 ms on the preferred downlink, both compete by delay alone.
- **Cost:** Voice may use a faster crewmate or a metered link for that long.
- **Test:** `LinkRankingTest.GatewayReplacesOnlyALinkThatIsTooSlow`; `tests/known_issues/test_slow_downlink_beside_standby.py`.

## Voice returned to the slow downlink

- **Found by:** Repeats of `test_standby_gateway_replaces_a_slow_downlink`. 5 of 16 runs had only 0.76 to 0.89 on time, and most others lost seconds before the measured interval.
- **Cause:** Half a second after voice had moved to the gateway, the Wi-Fi's queue sample expired, and its cost fell from 71 to 6 ms. Voice returned, and a gateway takes
  no copies. If the speaker changed relays meanwhile, the new relay's baseline included the queue, so the link seemed idle for seconds while every frame was late.
- **Fix:** `LinkMonitor` keeps the queue until a proof or the relay that showed it is faster, and knows the downlink queue of the last proof. The ranking adds
  what the cost omits, if a gateway competes by delay. Other standbys take copies after late frames, so their ranking is unchanged.
- **Cost:** After a brief queue, voice stays on the gateway until the next proof.
- **Test:** `LinkMonitorTest.DownlinkQueueOutlastsItsVoiceUntilAProofIsFaster`, `ProofShowsADownlinkQueueThatPrecedesTheFirstVoice` and
  `LinkRankingTest.VoiceDoesNotReturnFromAGatewayIntoAnUnmeasuredQueue`. The lab test passed 6 of 6 runs, each with all frames from one second after the fault.
- **Open:** The first move to the gateway still loses 5 to 9 frames in that test.
- **Tried:** The same rule against a metered link raised the exempt late frames of seed 1411120, which has hidden clock steps, from 21 to 36.
