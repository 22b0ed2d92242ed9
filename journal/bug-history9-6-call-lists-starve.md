# Behind any queue, invitations and hang-ups starved (history9-6, load9-7)

- **Found by:** independent tests of call histories and of load, on real sockets
- **How it showed:** Beside a TCP upload, a group of 12 rang one member every 2 s, the last after 31 s. A dispatcher that closed its Endpoint told fewer than half of 2,200 peers.
- **Cause:** Call lists ranked as recovery, whose bytes cost up to 40 times their size behind a queue, and whose rate ignores what the link can carry. That rationing is meant for retries.
- **Fix:** The first two checks with a changed list rank as signaling. That budget is a window: an acknowledgement returns the packet's cost, which is at most fourfold. Those of a connecting emergency call have no limit.
  All 12 members now ring within 0.6 s.
- **Test:** `LinkEgressTest.AnswersClockSignalingBehindABacklog`, `ManyPeersTest`.
- **Cost:** Up to 24 kB of call lists can be in a link's queue. A list that is lost twice still waits as recovery.
