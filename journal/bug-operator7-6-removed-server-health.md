# A removed server's `/healthz` said `ok`

- **Found by:** a tester (a model), as a lead
- **How it showed:** After `pool remove`, with or without `--lost`.
- **Cause:** A server without peers is neither recovering nor partitioned.
- **Fix:** It answers 503 `removed`, and logs `server_removed`.
- **Test:** `test_removed_server_is_not_healthy`.
- **Cost:** None measured.
