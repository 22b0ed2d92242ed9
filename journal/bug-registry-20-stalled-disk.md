# A server with a hung disk was reported `up`

- **Found by:** the registry tester (a model)
- **How it showed:** The pool was said to tolerate a crash, and did not.
- **Cause:** A commit had no time limit.
- **Fix:** A commit that has taken 5 s is reported as `storage_failed` until it completes.
- **Test:** `QuorumTest.ServerReportsCommitThatDoesNotComplete`.
- **Cost:** Nothing measurable.
