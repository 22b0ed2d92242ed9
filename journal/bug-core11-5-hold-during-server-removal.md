# core11-5: held calls expire if the phones' home servers were removed during the outage

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Both ends of 8 silent calls had no coverage for about 29 s, while 9 of 12 servers were removed and stopped. In two runs,
  1 and 3 calls closed with `hold_expired`. If the removed servers kept running, all resumed within 0.9 s.
- **Cause:** Read, not traced. A phone whose homes are silent finds the new map only by the map probe of `RegistryClient`, which asks one
  server per retry, at the backoff that the outage has built up. A silent call has only 33 to 39 s from the start of the outage.
- **Fix:** None, and none was tried. The probe would have to reach every server of the map in the last seconds of a hold. If it did so at
  each retry, the end of an outage of the whole pool would bring 30 times the load, so it needs the hold's end time and a measurement at peak scale.
- **Test:** tests/known_issues/test_hold_during_server_removal.py, which is expected to fail.
