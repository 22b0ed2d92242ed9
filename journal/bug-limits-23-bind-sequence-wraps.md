# limits-23: a replayed bind request stopped relaying

- **Found by:** the limits tester (a model).
- **Symptom:** Three old requests stopped all forwarding to a link.
- **Cause:** The 16-bit sequence wrapped, so a request that was 32,768 old seemed new.
- **Fix:** The sequence has 32 bits.
- **Test:** `RelayServerTest.RequestReplayedAfterFortyThousandOthersChangesNothing`.
- **Cost:** Two more bytes in each bind request and response.
