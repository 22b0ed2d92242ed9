# fix29-3: `pool sync` undoes the directory's own change of servers

- **Found by:** A tester of the operator fixes (a model).
- **Symptom:** After a rebuild, `pool sync --server` with a former server signed the former list, and a later revocation missed the real pool.
- **Cause:** By reading, `select_base_map` prefers any answering server's list to the directory's own, even an ancestor of it.
- **Fix:** It never selects an ancestor or an earlier generation, and gives up a conflicting change only after a majority of the directory's servers has answered; see [revocation-by-name.md](revocation-by-name.md).
- **Test:** `tests/fleet/test_pool_after_rebuild.py`.
