# The repetitions of a call waited for the handshakes of files (fix32-1)

- **Found by:** an independent test of the fix of load9-3, which caused it
- **How it showed:** Just after files were queued for 100 offline phones, an emergency call failed if its callee had missed the first 0.4 s.
- **Cause:** A call's later attempts shared their priority with transfers, and ranked behind all with fewer attempts.
- **Fix:** They have priorities of their own above transfers, and take turns among themselves.
- **Test:** `OfflinePeerTest.RepetitionsOfACallDoNotWaitForTheHandshakesOfFiles`, `OfflinePeerTest.RepetitionsOfAnEmergencyCallDoNotWaitForOtherCalls`.
- **Cost:** While a dozen calls to offline phones ring, the handshakes of new transfers wait.
