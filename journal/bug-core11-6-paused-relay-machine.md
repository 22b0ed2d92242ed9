# core11-6: a relay whose virtual machine was paused forwards its backlog on an expired proof

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** After a pause of 7 s with stopped clocks, an address that had changed owner 6 s earlier got 6 to 26 packets of ciphertext
  within 30 ms, in 2 of 2 runs. With running clocks it got none.
- **Cause:** The age of a proof and of a waiting datagram are both measured on the relay's clock, so both look fresh.
- **Fix:** None, and none was tried. The send times in the backlog reveal the pause, but only after its first packets have left.
- **Test:** tests/known_issues/test_paused_relay_machine.py, which is expected to fail.
