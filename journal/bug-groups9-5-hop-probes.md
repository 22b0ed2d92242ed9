# groups9-5: A group had gaps for as long as relays could not reach each other

- **Found by:** An independent test of group calls in a partitioned pool.
- **Symptom:** 14 of 16 talkspurts had a gap of 340 to 660 ms, and a long one had another every 10 s.
- **Cause:** Frames were the only test of a hop between relays. A speaker forgot a failure after 10 s, and with six or more listeners
  found each further failed hop by a timeout of its own.
- **Fix:** A fan-out request without a body probes hops. A failed hop stays unused until a probe has crossed it, and meanwhile so does any
  hop that has not recently worked. A hop that only lost a packet is back after one round trip instead of 10 s.
- **What failed:** Doubting all unproven hops after any timeout. In `peak_crew_channel` (scale 0.0125, seed 1), the requests for each relay
  raised the gap p99 from 260 to 440 ms. A large group on a contended link now does so only once probes fail to reach two relays: 100 ms.
- **Cost:** One entry of about 13 bytes per failed hop and second, while the speaker talks. A speaker still finds its first failed hop by a timeout.
- **Test:** `PoolPartitionTest.GroupLosesNoFrameOnceItsFailedHopsAreKnown`, whose on-time ratio was 0.970.
