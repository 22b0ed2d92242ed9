# api4-10: a standby's tunnel ran over the Wi-Fi that it backed up

- **Found by:** the fourth API tester (a model).
- **Symptom:** The loss of the access point cost 1.6 to 2.5 s in 7 of 12 runs.
- **Cause:** The cost of an offer ignored the local link on which it arrived.
- **Fix:** An offer costs more on a link that is an uplink or carries the other tunnel.
- **Test:** `GatewayTest.StandbyDoesNotRunOverTheUplinkThatItBacksUp`.
- **Cost:** None.
