# A membership change never finished above 500 ms of RTT

- **Found by:** the registry tester (a model)
- **How it showed:** `pool remove` timed out, and named every server.
- **Cause:** Each query had a fixed timeout of 500 ms.
- **Fix:** A query without any answer is repeated with 3 s. After the first answer the timeout is at least three round trips.
- **Test:** `test_removal_over_a_satellite_link_delivers_a_final_map_of_many_chunks`.
- **Cost:** Without any server, `pool add` and `pool remove` take about 10 s.
