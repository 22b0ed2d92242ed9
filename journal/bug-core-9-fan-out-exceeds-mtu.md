# Fan-out requests exceeded a small MTU

- **Found by:** The core tester (a model).
- **Symptom:** At an MTU of 576, 20 listeners lost 2 to 4% of the frames.
- **Cause:** A request grew to 1,060 bytes with its entries.
- **Fix:** Requests are split to fit 576 bytes whenever the body allows it.
- **Test:** `FanOutTest.RequestsOfALargeGroupFitTheMinimumMtu`.
- **Cost:** With pairs of 80-byte frames, the body is repeated for about every 13 listeners.
