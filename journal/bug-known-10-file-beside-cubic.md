# known-10: a file almost stops beside TCP CUBIC

- **Found by:** a review of the promises (a model).
- **Cause:** While the round trip is below 220 ms, a call could use the link, so the sender yields to every queue.
- **Attempt:** Competing after 2 s in any queue above 15 ms, on a device without calls, gave 0.03 of 10 Mbit/s in the lab. It was undone.
- **Test:** `tests/known_issues/test_history_known10_file_beside_cubic.py`.
