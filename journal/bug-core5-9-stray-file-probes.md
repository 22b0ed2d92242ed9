# core5-9: a transfer's probes reach an address's new owner for up to 800 ms (open)

- **Found by:** the fifth core tester (a model).
- **Symptom:** Sender and receiver share a Wi-Fi whose public address goes to another host. Media packets reach that host
  through one relay after another.
- **Cause:** All candidates of a link share one `link_media`, which answers over the local path
  clear. So each relay has its own 300 ms.
- **Fix:** A second `UnansweredMedia` for each link, without its host addresses, passed the test once. It was undone, because
  `FieldTest.DualStackLinkSurvivesASilentRebindOverIpv6` and six fixed fuzz seeds then failed, with gaps of up to 1.7 s.
- **Test:** `tests/known_issues/test_stray_file_packets.py`, which is expected to fail.
