# One slow peer lowered the bitrate of other calls

- **Found by:** the calls, history and groups testers (models).
- **Symptom:** The other call fell to 8 kbit/s, and its talkspurts started there.
- **Cause:** Late answers of one peer counted as an overload of the local link. Its queue also lowered the link's budget unless
  another peer had been timely within 200 ms, which a silent or distant peer never is.
- **Fix:** Lateness does not count while another peer answers in time. When a second peer meets no queue, the link's share is
  restored and the slow peer's queues no longer count for it, until another peer meets one too.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `SlowPeerTest`; `LinkBudgetTest.QueueToOnePeerStopsLimitingAPeerThatMeetsNone`.
- **Cost:** An overload of the link is seen up to 200 ms later. The first talkspurt beside a slow peer starts low for one round
  trip.
