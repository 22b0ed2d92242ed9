# Refused talkspurts raised no event

- **Found by:** an independent test of two-party calls.
- **Symptom:** With push-to-talk, only the first of a series of refused talkspurts raised `TalkspurtRefusedEvent`.
- **Cause:** Only an admitted frame rearmed the event.
- **Fix:** Each new refusal rearms it.
- **Cost:** None.
- **Test:** `ElasticCallTest.TalkspurtThatIsRefusedFromItsFirstFrameRaisesItsOwnEvent`.
