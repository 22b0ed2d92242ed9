# A file for a replacement failed with `revoked` (ops10-3)

- **Found by:** an independent test of the operator's tools
- **How it showed:** A sender still had an idle connection to a lost phone. A file that it sent after the replacement had registered failed with `revoked`, and left the queue.
- **Cause:** The revocation of a connection failed the whole queue. Without a connection, a lookup decided.
- **Fix:** It fails only the running transfers of which the revoked phone has bytes. The others wait for the next lookup.
- **Test:** `CloseReasonTest.FileOverTheKeysOfARevokedPhoneReachesItsReplacement`, `test_replacement_is_treated_as_revoked.py`.
- **Cost:** Without a replacement, those transfers fail about 2 s later, and not before the pool answers.
