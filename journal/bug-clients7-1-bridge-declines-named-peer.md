# clients7-1: `call --udp-bridge` without `up` declined the peer that it names

- **Found by:** a lead of a tester (a model), confirmed by the developer of the commands (a model).
- **Symptom:** That peer's bridge call closed with `declined`.
- **Cause:** Only audio commands merged incoming calls.
- **Fix:** Without `up`, a bridge merges the bridge calls of its peers.
- **Test:** `test_bridge_without_up_answers_its_peer`.
