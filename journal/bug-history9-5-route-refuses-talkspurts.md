# A delay that was no queue refused talkspurts (history9-5, field2-6)

- **Found by:** an independent check of histories against the promises, and a field test.
- **Symptom:** A route that slowed in steps of 9 ms silenced a group's speaker for 15 s. A call that began in a delay spike stayed silent for up to 7 s after it.
- **Cause:** Only a step of over 12 ms was a route, and any constant delay above 40 ms was a full queue.
- **Fix:** A step needs only to exceed the jitter and 6 ms. A delay that drifts by less than 10 ms per second is no shortage, and a long one only with over 3% loss, since a full queue overflows.
- **Cost:** A shortage of under 1% of a link refuses nothing until its queue overflows.
- **Test:** `LinkRestrictionTest.RouteThatSlowsInSmallStepsRefusesNoTalkspurt` and `CallThatStartsInADelaySpikeIsAudibleWhenThatEnds`.
