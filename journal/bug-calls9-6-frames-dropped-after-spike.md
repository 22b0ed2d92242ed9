# Frames were dropped for a queue that had ended (calls9-6, field2-5, field2-12, history9-4)

- **Found by:** independent tests of two-party calls.
- **Symptom:** After a delay spike, a direct call lost half of its frames for 8 s, and needed 13 s to regain its bitrate.
- **Cause:** The link stayed saturated and congested, and its backlog stood in for the queue. The backlog also rationed the probes that would have shown the end.
- **Fix:** On an uncontended link, the first sample without a queue ends all of that ([link-contention.md](link-contention.md)). On any link, a direct path's own feedback overrides an older sample of the link, and the probes of a direct call are no longer rationed.
- **Cost:** A second queue may be needed before a phone outside a crew yields for long.
- **Test:** `LinkRestrictionTest.NoFrameIsDroppedForADelaySpikeThatHasEnded`, `LinkEstimatorTest.OneQueueOfAnyLengthRestrictsNothingOnceItHasEnded`, `FieldTest.TransferYieldsWhenTheRateDrops`.
