# A refusal outlasted a move, and its promised 5 s

- **Found by:** an independent check of histories against the promises.
- **Symptom:** Up to 8 s of silence after either phone had moved to a network with room.
- **Cause:** Only another local link or deadline ended a refusal, and its duration doubled up to 8 s at any priority.
- **Fix:** A new address, new candidates of the peer and another remote link end it too. Above low priority it lasts at most 5 s.
- **Cost:** A link that merely recovers is still not measured during a refusal, so the silence can last those 5 s.
- **Test:** `ElasticCallTest.RefusalEndsWhenTheSpeakersLinkGetsANewAddress`, `AdmissionTest.NoRefusalAboveLowPriorityExceedsFiveSeconds`.
