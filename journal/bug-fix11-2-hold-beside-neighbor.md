# fix11-2: a neighbor's packets extended a hold to 69 s

- **Found by:** The tester of the call fixes (a model).
- **Symptom:** Behind a failed backhaul, a phone that heard a neighbor closed a remote call 30 s later than its peer.
- **Cause:** The fix of cases-5 took every link that is heard, and whose proofs time out, for a full one.
- **Fix:** That applies only if a server has answered on the link again during the hold. The 100 seeds of cases-5 still pass.
- **Test:** `test_neighbor_does_not_extend_the_hold_behind_a_failed_backhaul` in `tests/lab/test_call_hold.py`.
