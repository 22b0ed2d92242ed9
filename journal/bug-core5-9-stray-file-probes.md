# core5-9: a transfer's probes reach an address's new owner for up to 800 ms (open)

- **Found by:** the fifth core tester (a model).
- **Symptom:** Sender and receiver share a Wi-Fi whose public address goes to another host. Media packets reach that host
  through one relay after another.
- **Cause:** From reading, not traced: all candidates of a link share one `link_media`, which answers over the local path
  clear. So each relay has its own 300 ms.
- **Fix:** None was tried. A second `UnansweredMedia` for each link, without its host addresses, may do.
- **Test:** `tests/known_issues/test_stray_file_packets.py`, which is expected to fail.
