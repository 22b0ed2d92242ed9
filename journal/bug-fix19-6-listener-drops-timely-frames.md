# fix19-6: a listener dropped timely frames for 35 s or more

Fixed with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** In a group of 21 whose owner had 500 kbit/s, one or two listeners took nearly every frame for late.
- **Cause:** While the group opened, both directions of that link had queues at different times. If the reported inbound queue
  equalled the excess width of the clock's bounds by chance, `remove_link_excess` subtracted it from a packet that had not met it.
  Frames then looked up to 55 ms older, and only drift or a long plateau raised that bound again.
- **Fix:** The measured bound is kept, and returns with the first round trip over those links that meets no queue.
- **Tried:** Accepting a round trip over any links made fuzz seed 3000075 lose six frames, and says nothing of that queue.
- **Test:** `ClockOffsetTest.RoundTripWithoutAQueueRefutesASubtractedInboundQueue`, and `LastingInboundQueueStaysSubtracted` for the
  opposite case. The tester's case fails in 0 of 18 runs, against 5 of 12.
- **Cost:** None measured. The same 203 of 6,500 fresh fuzz seeds fail.
- **Limit:** If those links go away before such a round trip, the bound recovers as slowly as before.

With the device clock, the group's intermittent case failed again in one of six runs of a full CI run, so that case stays an expected failure.
