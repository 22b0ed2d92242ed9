# A failed call rang on a phone that resumed

- **Found by:** The calls tester (a model).
- **Symptom:** It got `IncomingCallEvent` 15 s after the caller had given up.
- **Cause:** A call list opened calls however long it had waited in the socket.
- **Fix:** A list with a new call that has waited for over 1 s is ignored and not acknowledged. A caller that still
  waits repeats it.
- **Test:** `CloseReasonTest.FailedCallLeavesNoEventOnAPausedCallee` and `PendingCallReachesACalleeThatResumes`.
- **Second trigger:** A callee that resumed within 1 s after the caller's timeout accepted the last repetition. The caller now omits the list
  in the last 1.5 s of its wait, until the peer answers a check. `CallLeavesNoEventOnACalleeThatResumesJustAfterItFailed` shows it.
- **Cost:** After a pause of over 1 s, a new call rings with the next repetition.
