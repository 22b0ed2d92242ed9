# Only one call of a connection answered a request for reception reports

- **Found by:** an independent review of the fix of groups9-4.
- **Symptom:** Beside an older, silent call, `can_hear` stayed true without any frame, and the speaker kept asking.
- **Cause:** A feedback has one reception report, and makes the next call's due. It is built outside `advance`, so the channel's timer missed that.
  The next request then began with the same call again.
- **Fix:** The channel requests an advance if a feedback leaves another one due.
- **Cost:** A request is answered by one feedback for each call of the connection.
- **Test:** `SilentListenerTest.TotalLossBesideAnOlderSilentCallIsReported`, and `test_can_hear_beside_older_call.py` on real programs.
