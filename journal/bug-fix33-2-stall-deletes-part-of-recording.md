# fix33-2: a stall of the microphone's thread deletes as much of another thread's recording (open)

- **Found by:** an independent test of the fix of clients11-3. Before that fix, the same run lost scattered parts of both.
- **Symptom:** A recording of 3 s plays beside a live microphone, whose thread stalls once and then writes its backlog. With the default deadline, a stall of 1 s loses about 0.9 s of the recording, without a warning.
- **Cause:** The recording goes on alone during the stall. `CallAudio::send_mixed_block` then mixes its next samples, which are not yet due, into the whole backlog, most of which is never played.
- **Considered, not tried:** Mixing only into live samples that are dated after the part already sent would cover a backlog in one block. Slices of 20 ms are each dated as just captured, so they need more. Leaving as many live samples unmixed as the recording has sent alone would cover both, but would silence the recording that long when a microphone resumes without a backlog. A bound on the recording's lead over the real clock remains to be tried.
- **Test:** `tests/known_issues/test_audio_recording_beside_stall.py` is expected to fail.
