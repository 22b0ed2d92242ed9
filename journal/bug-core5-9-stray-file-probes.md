# core5-9: a transfer's probes reach an address's new owner for up to 800 ms

- **Found by:** the fifth core tester (a model).
- **Symptom:** Sender and receiver share a Wi-Fi whose public address goes to another host. Media packets reach that host
  through one relay after another.
- **Cause:** All candidates of a link share one `link_media`, which answers over the local path
  clear. So each relay has its own 300 ms.
- **First attempt:** A second `UnansweredMedia` for each link, without its host addresses, passed the test once. It was undone, because
  `FieldTest.DualStackLinkSurvivesASilentRebindOverIpv6` and six fixed fuzz seeds then failed, with gaps of up to 1.7 s.
- **Fix:** The same change, `RemoteCandidate::public_media`, judged by counts instead of fixed seeds. Of 4,716 seeds, 98 failed without it and 97
  with it, and that test of a rebind passes.
- **Test:** `tests/lab/test_takeover_beside_local_path.py`, which measured 770 ms before.
