# ops11-5: after a redeployment from an outdated backup, files reached a revoked phone

- **Found by:** An independent test of the operator's tools, on the real programs.
- **Symptom:** The pool's map had the phone's epoch and other revocations. With an RTT of 300 ms, a file arrived before the download ended.
- **Cause:** The gate compared only epochs, and ignored a download that a fingerprint had started.
- **Fix:** That of [limit-23](bug-limit-23-conflicting-map.md).
- **Test:** `ConflictingMapTest`.
