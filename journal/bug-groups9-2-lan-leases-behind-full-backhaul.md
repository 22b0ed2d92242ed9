# A full backhaul let the leases of LAN paths expire

- **Found by:** an independent test of group calls.
- **Symptom:** In a group of 20 on one Wi-Fi, listeners lost the first seconds of talkspurts while a laptop filled the router's backhaul.
- **Cause:** Challenges of LAN paths shared the budget of recovery, which shrinks with the backlog on the way to the pool.
- **Fix:** The challenges of a LAN or mesh path that has worked use the budget of responses.
- **Cost:** On a full mesh, those challenges are not rationed either. Their rate is bounded by the leases.
- **Test:** `PathSetTest.RenewalOfALanLeaseIsNotRationedByTheBacklogToThePool`.
