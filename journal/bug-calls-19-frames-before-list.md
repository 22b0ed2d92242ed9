# The first large frames of a call were discarded

- **Found by:** The calls tester (a model).
- **Symptom:** Eight or nine frames of 960 bytes were lost on a lossless network.
- **Cause:** The call list did not fit beside them and left after them, so the receiver did not know the call.
- **Fix:** The list then precedes such frames in its own packet, on the same path.
- **Test:** `CallListExchangeTest.LargestFramesDoNotOvertakeTheirCall`.
- **Cost:** One small packet per large frame, for one round trip.
