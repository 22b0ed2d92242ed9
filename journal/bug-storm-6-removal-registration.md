# A signalled Wi-Fi loss cost over 1 s

- **Found by:** The storm tester (a model).
- **Symptom:** The registry updates of 48 phones filled the tower as their calls moved onto it.
- **Cause:** The removal of a link was published at once, like a new address.
- **Fix:** Only a new address is urgent. Other changes are published after 2 to 6 s, at random.
- **Test:** `CaseTest` with `crew_loses_wifi_interface.toml`.
- **Cost:** A record lists a removed address for up to 6 s. The p99 of `registration_ms` in the simulated peak rose from
  0.2 s to 5.9 s, since it includes removals.
