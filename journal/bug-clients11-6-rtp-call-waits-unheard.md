# clients11-6: `up --rtp-bridge` discarded the start of a call that followed one with a long deadline

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** After a call with a deadline of 2 s, the first 92 frames of the next call never reached FORWARD, although 7 streams were free.
- **Cause:** Since clients9-4, a call waited for the stream of the ending one, which takes one deadline. The core had accepted it, so its frames expired.
- **Fix:** If the ending call has the longer deadline, the new one takes a free stream. Without one, two calls of two with the same peer share the stream, and are mixed until the first has ended.
- **Rejected:** Taking the stream at once loses the last 2 s of the previous call. Declining brings back clients9-4. Sharing with another peer or a group would attribute speech to the wrong caller, as in clients9-17.
- **Cost:** Such a call may get another pair of ports than its predecessor. On a shared stream its first packet has no marker. If it ended before its predecessor, the stream counted as busy until then (fixed as fix33-3).
- **Open:** With no free stream, the call still waits if the peer differs or one of the calls is a group call. The comparison also uses the deadline with which the previous call was opened, not a changed one.
- **Test:** `test_call_does_not_wait_for_one_with_a_longer_deadline`; its case with one stream and a group is expected to fail.
