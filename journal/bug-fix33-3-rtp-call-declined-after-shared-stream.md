# fix33-3: after a shared RTP stream, the next call was declined although only an ending call remained

- **Found by:** an independent test of the fix of clients11-6, which caused it.
- **Symptom:** With `--rtp-streams=1`, a peer ended a call with a deadline of 2 s, made a short call that shared the stream, and called again within those 2 s. `up` declined: "every stream of --rtp-bridge has a call".
- **Cause:** A stream recorded only its newest call. Once that had closed, the stream was neither free nor ending. It had also forgotten the first call's deadline.
- **Fix:** A stream records each of its calls with its deadline, until that call closes. It is ending if all of them are, and a new call's deadline is compared with all of theirs.
- **Test:** `test_call_is_answered_after_one_that_shared_the_stream`, for a third call that shares the stream and for one that waits for it.
