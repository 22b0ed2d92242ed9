# ops11-2: one lagging server made a phone discard its download of the pool map

- **Found by:** An independent test of the operator's tools, on the real programs.
- **Symptom:** With 10% loss, a large delta and one server cut off from replication, a phone had no map after 45 s, and sent a file to a revoked phone.
- **Cause:** The fix of ops9-3 gives up an epoch after as many replies without it as there are servers. It counted them over the whole download, and dropped the chunks.
- **Fix:** Each chunk resets the count. A download that is given up is kept, and the next announcement resumes it.
- **Rejected on paper:** Counting distinct servers never ends if the one that announced the epoch is gone.
- **Test:** `LaggingServerTest`.
