# core3-2: a bridge forwarded a speaker of two groups out of order

- **Found by:** The core tester (a model).
- **Symptom:** At the start of a talkspurt, one call lost a frame, and the other delivered it after its successor.
- **Cause:** `FrameCopyFilter` ordered two calls only if they had a common frame in the last 2.2 s, and never frames
  less than 5 ms apart.
- **Fix:** A speaker's calls count as one stream until one has a frame that the other cannot have lost, by its sequence
  numbers. A frame is dropped if another call of the stream has skipped it. The speaker gives all calls the same submit time.
- **Test:** `FrameCopyFilterTest`.
- **Cost:** The wire does not say which calls share a source. If an application sends different streams on two group
  calls to one bridge, the slower can lose the frames that the other overtakes as it starts. If it then changes to one
  stream, the order holds from the second common frame.
