# A bridge forwarded the datagrams of a speaker in two groups twice

- **Found by:** The tester of the CLI's fixes (a model).
- **Symptom:** With two callers in a crew, FORWARD got 200 datagrams for 100.
- **Cause:** Only the audio mixer removed copies.
- **Fix:** `FrameCopyFilter` matches a speaker's frames across group calls by payload and submit time, one for one, so a
  repeated payload still passes. It also drops a frame that one call lost and the other delivers after its successor.
- **Test:** `test_bridge_forwards_a_speaker_of_two_groups_once`.
- **Cost:** One hash for each frame of a group call on a bridge.
