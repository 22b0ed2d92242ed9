# core11-2: a relay's restart just after a takeover prolonged the stray ciphertext

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** The new owner of the listener's address got ciphertext for 418 to 478 ms in 4 of 15 takeovers.
- **Cause:** The restarted relay has no binding, and reports no deliverable link and no unanswered media. `MediaLedger` took that for the
  listener's answer unless the media was 300 ms old, so the next relay's handover was too young.
- **Fix:** Once a relay has reported a deliverable link, a report with no deliverable link, no suspended one and no age answers nothing.
  With that, 32 takeovers in the lab gave at most 246 ms.
- **Not chosen:** Ignoring every report without a deliverable link. A relay that only obeys a handover sends such reports too, and the
  media that it never sent would suspend the link at the other relays.
- **Limits:** No report says that a relay has restarted. By reading, the media is still forgotten if the relay restarts before its first
  report of a talkspurt, or if another link of the listener has bound again before the first report after the restart. Neither was reproduced.
- **Test:** `MediaLedgerTest.RestartedRelayDoesNotAnswerRecentMedia`.
