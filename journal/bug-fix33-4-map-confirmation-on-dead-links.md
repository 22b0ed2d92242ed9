# fix33-4: A lost request of the map check delays a file by up to 2 s (open)

- **Found by:** An independent test of the fix of limit-23, which caused it. That fix stays, because limit-23 sent files to a revoked phone.
- **Symptom:** At epoch 2, with one server down, 10% loss on LTE and two links without a route to the pool, 10 of 32 small files took 1.6 to 2.2 s. Before, none took over 0.5 s.
- **Cause (from the code):** `MapConfirmation::send_requests` repeats a request every 500 ms, each time on the next link, also on links that no relay answers.
- **Not tried:** Repeating it on each link that has an answering relay.
- **Test:** `tests/known_issues/test_map_confirmation_on_dead_links.py`, expected to fail.
