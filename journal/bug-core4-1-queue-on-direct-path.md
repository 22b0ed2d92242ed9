# A call that started behind a queue was late if the pool was further away than the peer

- **Found by:** the core tester (a model).
- **Symptom:** Every frame was delivered after 130 to 140 ms.
- **Cause:** The pool delay only bounds a direct path from above, so a queue counted as base delay up to it.
- **Fix:** On a direct path, the queues that the links measure to their relays are subtracted from the lowest RTT. A round trip whose
  outbound delay equals that of a relayed or idle one keeps that one's base delay.
- **Test:** `ClockOffsetQueueTest.CallThatStartsBehindAQueueOnADirectPathHasNoLateFrame`.
- **Cost:** A one-way queue on the way to the relays that the direct path does not cross can silence a new call on a path of over 55 ms while it
  lasts, and until the link's next proof, up to 4 s later.
