# Talking on two groups turned fan-out off

- **Found by:** The groups tester (a model).
- **Symptom:** The speaker sent a packet for each common listener.
- **Cause:** The frames of both calls were put into one packet, which no sender key covers.
- **Fix:** Frames that can be shared get a packet for their own call.
- **Test:** `FanOutTest.SpeakerOnTwoGroupsSharesThePacketsOfEach`.
- **Cost:** A common listener receives two packets instead of one.
