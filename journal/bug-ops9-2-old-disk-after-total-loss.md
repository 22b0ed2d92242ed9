# ops9-2: after a redeployment on empty disks, one old disk undid acknowledged updates

- **Found by:** An independent test of the operator's tools (a model).
- **Symptom:** Lookups gave a phone's former address without the `stale` label, or called a valid replacement revoked.
- **Cause:** A device took its generation only from the pool, so it counted from 1 after the loss, and the old disk's versions were higher.
- **Fix:** The device stores each generation that a quorum has acknowledged. If it has none, or the pool has a lower one, it continues from the highest of
  the pool's, its own and its wall clock in tenths of a second since 2025. The clock covers replacements and restored state directories.
- **Rejected on paper:**
  - The clock at every start, or a server's clock. An abandoned claim outranks the next start's content if that start sees an earlier time. The device's clock is needed only
    when continuity is in doubt, and the device stores its reading before the claim.
  - Publishing again after any home's restart. Lookups are wrong until the next keepalive, and for good if the phone is off.
  - Ordering records by serial first. It changes every comparison of the merge, and covers only replacements.
- **Cost:** One small file write at each start, and up to 5 bytes more for a version. Servers accept any version up to about 2^53, instead of 10^12 above the stored one.
- **Remains:** A new state directory on a phone whose clock is behind that of the previous first start. The simulator gives its phones no wall clock.
- **Test:** `RedeploymentTest`.
