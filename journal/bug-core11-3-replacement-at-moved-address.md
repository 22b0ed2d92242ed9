# core11-3: a moved server's replacement on the same machine was taken for the moved server

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Groups lost 3 to 6% of their frames on clean links, until the moved server was removed from the pool.
- **Cause:** `NameResolver` kept the moved server's new address after the pool map had given it to another server. One relay then answered
  for both, with two route tables on one binding, and refused the fan-outs that named the moved server.
- **Fix:** None yet.
- **Test:** tests/known_issues/test_replacement_at_moved_address.py, which is expected to fail.
