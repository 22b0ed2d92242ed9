# known-10: a file almost stops beside TCP CUBIC

- **Found by:** a review of the promises (a model).
- **Cause:** While the round trip is below 220 ms, a call could use the link, so the sender yields to every queue.
- **Attempt:** Competing after 2 s in any queue above 15 ms, on a device without calls, gave 0.03 of 10 Mbit/s in the lab. It was undone.
  Competing while the round trip is 20 ms above its lowest value gave 0.01, 2.6 and 3.7 Mbit/s in three lab runs. But a sender cannot
  tell TCP's queue from that of other phones' calls: on a link that those fill, their loss rose from 1.5% to 12.5% in the
  testbed. Ten senders also kept a queue of 99 ms after the TCP flow had ended, instead of 15. It was undone too.
- **Test:** `tests/known_issues/test_history_known10_file_beside_cubic.py`.
- **On the second call core:** the test passes; see [file-controller.md](file-controller.md).
