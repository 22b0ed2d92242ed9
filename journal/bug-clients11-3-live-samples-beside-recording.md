# clients11-3: live samples beside a recording destroyed both

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** About 11 of 100 live blocks and 8 of a recording's 100 were recognizable.
- **Cause:** Both were appended to one stream, which ran at twice real time. Likewise, each `end_talkspurt` of an idle push-to-talk loop inserted silence into another thread's recording.
- **Fix:** Each live block takes as many samples from the queued recordings, and is sent with their sum. A recording paces itself only without a microphone. `end_talkspurt` takes effect after the last recording.
- **Rejected:** Queueing the live samples for the recording's blocks would delay them outside the deadline, and would need its own drift correction.
- **Cost:** If a microphone stops without `end_talkspurt`, the recording pauses for about 150 ms. A microphone with a period above that, which starts during a recording, is not recognized as running.
- **Test:** `CallAudioTest.LiveSamplesCarryARecording`, `CallAudioTest.ARecordingGoesOnAloneAndDefersTheEndOfItsTalkspurt`.
