# field-1: one stall made all later speech late

Found by the tester of field reports (a model). After a stall of 2 s, speech was played 1.9 s late for a minute and
more.

**Cause.** Frames were dated by `snd_pcm_avail`, which a sound server limits to the ALSA buffer, and the rate limit for
devices without a clock kept the backlog from draining.

**Fix.** The backlog is `snd_pcm_delay` minus the device's own latency, so old frames miss their deadline and are
dropped. The rate limit does not apply to a backlog.

**Test.** `test_speech_from_before_a_stall_is_not_played_late`.

**Cost.** None.
