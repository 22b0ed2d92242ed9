# After a rollback and a second upgrade, a server refused the current map

- **Found by:** the operator tools tester (a model)
- **How it showed:** It had missed a cancellation by release 0.2.0. The pool stayed `recovering`.
- **Cause:** That release copies the placement history without adding to it. After the cancellation, the history looked complete, and lacked the server's placement.
- **Fix:** A placement that its own map's history lacks is judged without the history.
- **Test:** `MembershipTest.AcceptsCancellationByReleaseWithoutPlacementHistory`.
- **Cost:** Such a map is compared only by its servers, as 0.2.0 did.
