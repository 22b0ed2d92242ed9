# poolfix-2: a command on a copy of a state directory left the online phone unreachable

- **Found by:** the tester of the pool's fixes (a model).
- **Symptom:** After `lookup` on a copy, calls to the idle phone failed for up to 25 s.
- **Cause:** The command's proofs took over the phone's relay bindings, which the phone noticed only at its next keepalive.
- **Fix:** A relay remembers the address that another process has displaced, and asks it for a proof when that process
  stops. If the command is killed instead, a new call waits for the keepalive (known-8).
- **Test:** `RelayServerTest.AsksTheDisplacedAddressForAProofWhenACloneStops`.
- **Cost:** One address per displaced binding, for at most 60 s. While the command runs, it still holds the bindings.
