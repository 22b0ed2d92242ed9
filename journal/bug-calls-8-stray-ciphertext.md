# Ciphertext reached an address's new owner for over 300 ms

- **Found by:** The calls tester (a model).
- **Symptom:** Frames arrived for 400 ms and file bytes for 1,100 ms, and a redial sent media there at its setup.
- **Cause:** The direct path and each relay had their own 300 ms, and an idle connection kept its leases.
- **Fix:** Unanswered media also counts per address and per link of the peer. Once it is overdue, direct paths stop, and
  relays forward only with a proof from the last 150 ms. The first session of an idle connection needs new proofs.
- **Test:** `ConnectionLeaseTest`.
- **Cost:** The first frames over an idle connection, and over a relay after such a failure, wait for one round trip
  between the relay and the peer.
