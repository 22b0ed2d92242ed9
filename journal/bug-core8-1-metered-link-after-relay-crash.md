# core8-1: a file moves to a metered link after a relay crash (open)

- **Found by:** the core tester (a model).
- **Symptom:** After the relay that carried a file's acknowledgements crashed, the file used metered LTE for up to
  about 4 s, although the peer answered on Wi-Fi through another relay. No data is lost.
- **Cause:** A relayed packet has no `reverse_path`, so `PeerReceiver::send_message` takes the receiver's best path.
  Nothing answers an acknowledgement, so the crashed relay stays healthy there until its next check. Meanwhile
  `kMeteredDelay` expires, because `PathGroup::choose_paths` counts only acknowledgements as answers.
- **Attempts, both undone because fixed fuzz seeds newly failed:**
  1. On a relayed probe, the receiver calls `report_path_timeout` for the path of its acknowledgements. In 6 of 6
     crashes in the lab, LTE carried no file packet, and the file was back on Wi-Fi after 0.4 to 1.2 s. But seeds
     400, 1000094 and 3000057 failed `slow_resume`, and 3000020 and 3000078 each failed a check that they had passed.
  2. The same, only if that path is relayed. Seeds 1000094, 3000020 and 3000078 had the same new failures. Not run in the lab.

  The seeds were not traced, so a mere change of timing is not ruled out. Of 750 fresh seeds, 23 failed before, and
  23 with either attempt.
- **Not tried:** Acknowledging through the relay that the packet came from; counting answered challenges in `choose_paths`.
- **Test:** `tests/known_issues/test_files_metered_after_relay_crash.py`, expected to fail.
- **On the second call core:** the test passes; see [file-controller.md](file-controller.md).
  A receiver that gets two probes in a row through a relay moves its acknowledgements to another relay.
