# After an outage, silent calls kept the talking ones silent (load9-4)

- **Found by:** an independent load test on real sockets
- **How it showed:** After an outage of 5 s, a dispatcher with 2,200 calls on 2 Mbit/s had no audio for a further 3 to 8 s, and talkspurts were refused.
- **Cause:** Responses had 100 B/s per connection, 1.8 Mbit/s in all, whatever the queue. Those of talking calls waited among them.
- **Partial fix:** Responses for silent connections yield to the others, and cost up to four times their size behind a queue.
- **Test:** `LinkEgressTest.SilentResponsesYieldToABacklogAndToOtherResponses`.
- **Cost:** Silent calls resume later. In a simulation of this case, the on-time ratio rose from 0.80 to 0.92 and no talkspurt was refused, but 3,843 holds were reported instead of 3,471.
- **What remains:** Only the dispatcher's own voice is fixed: on real sockets, its peers hear it 82 ms after the outage. The searches of the peers arrive unpaced and fill its downlink, so it still hears
  nobody for 3 to 5 s. No phone can see that queue. The relays could, from the link reports, and would have to pace the checks that they forward. `test_outage_beside_silent_calls.py` is expected to fail.
