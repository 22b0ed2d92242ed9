# fix14-4: late frames when both uplinks had a queue at the start of a call

- **Found by:** The tester of the rate and relay fixes (a model). `QueueSweepTest`, with two links or 12 servers, then found the other causes.
- **Symptom:** In 8 of 12 runs, 1 to 270 frames were delivered at 114 to 118 ms.
- **Cause:** The outbound queue of LTE was added to a round trip over Wi-Fi, whose queue was shorter. Also, equal queues on two uplinks passed for
  one at the pool, the detour of an answer counted as delay of a direct path, and a queue that began during setup was ignored without a common relay.
- **Fix:** Measurements and round trips are kept for each pair of links. Directions cancel only if each link is symmetric. A mixed round trip counts
  with the lowest inbound delay, less the queue of the links that had it, and the first relayed round trips show a queue without a common relay too.
- **Test:** `QueueSweepTest`. Of the seeds modelled on the report, 416 of 1,000 had late frames, and none of 500 has now. The tester's script passes 12 of 12 runs.
- **Remainder (known-1):** If a queue begins during the handshake of a direct call, frames can be late until a link measures it. That was 1 of 4,000 fresh seeds with 12 servers (23157).
  With two links, 1 of 10,000 fresh seeds has late frames, against 8: in 27239, requests are direct, and even the fastest answers take a relay's detour.
- **Cost:** Under random queues, direct calls with one link drop about 16.4% of their timely frames, against 15.6%. With two links it is about 17%, against 19%.
