# ops9-3: a pool that was redeployed from an outdated backup stranded phones

- **Found by:** An independent test of the operator's tools (a model).
- **Symptom:** After a later change of servers, a restarted phone returned to the servers of its `identity`. Running phones asked for a lost epoch without end.
  The test of the fix showed a third effect: an idle phone ignored new revocations until the pool's epoch had caught up.
- **Cause:** Epochs were taken to rise for ever. A start ordered maps by epoch, and the highest reported epoch was never forgotten.
- **Fix:** Maps are ordered by generation, then by membership changes, and only then by epoch. For lists that have diverged, the device records which initial map it has
  left, and does not return to it. A reported epoch is forgotten when a relay's epoch decreases, or when as many answers as there are servers lack it.
- **Remains:** A phone that was off, and whose enrollment has servers that the backup never knew, needs the map copied over `newest-pool-map`.
- **Test:** `OutdatedBackupTest`.
