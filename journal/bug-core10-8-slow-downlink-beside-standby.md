# core10-8, core10-9: A listener kept a slow downlink beside a timely gateway or metered link

- **Found by:** An independent test of downlinks that degrade without failing.
- **Symptom:** The listener heard 1 to 30% of the frames beside a standby gateway, and 83 to 86% beside a metered link.
- **Cause:** The relay follows the ranking of the listener. That put a gateway below any link that was up, and kept the cost of a metered link after late frames.
- **Fix:** For 5 minutes after late frames, or after a shortage or a queue of over 50 ms on the preferred downlink, both compete by delay alone.
- **Cost:** Voice may use a faster crewmate or a metered link for that long.
- **Test:** `LinkRankingTest.GatewayReplacesOnlyALinkThatIsTooSlow`; `tests/known_issues/test_slow_downlink_beside_standby.py`.
- **Open:** With a standby gateway, 5 of 16 runs on 8 busy cores still had only 0.76 to 0.89 on time. That test is unchanged, and marked as expected to fail.
