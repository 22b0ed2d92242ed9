# A file queued for a replacement phone was deleted

- **Found by:** The operations tester (a model).
- **Symptom:** The transfer failed with `revoked` while the sender had no network.
- **Cause:** Without the pool, a revoked certificate in the cache counted as a revoked peer, and only a completed
  handshake updated the cache.
- **Fix:** A waiting transfer fails only if this handshake's lookup says that the peer is revoked or unknown. A
  replacement's certificate is cached when it is found.
- **Test:** `CloseReasonTest.RevokedCachedCertificateDoesNotFailATransferWithoutThePool`.
- **Cost:** Without servers, a file for a revoked phone waits until it expires or is cancelled.
