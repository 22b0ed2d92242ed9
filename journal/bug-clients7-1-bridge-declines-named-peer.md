# clients7-1: `call --udp-bridge` without `up` declines the peer that it names

- **Found by:** a lead of a tester (a model), confirmed by the developer of the commands (a model).
- **Symptom:** That peer's bridge call closes with `declined`.
- **Cause:** Only audio commands merge incoming calls.
- **Failed attempt:** Without `up`, a bridge merged the bridge calls of its peers. It then forwarded frames twice (fix21-1),
  forwarded frames of unlisted devices (fix21-2), and accepted calls that carried one direction (fix21-3). These are worse than
  a reported decline, so the change is reverted.
- **Fix:** Without `up`, a bridge answers only calls of two from the bridges that it names, so no unlisted device is heard. It sends on
  such a call as well as on its own, and every frame passes the copy filter.
- **Cost:** It sends each frame to that peer twice. A group's invitation is still declined.
- **Test:** `test_bridge_without_up_answers_its_peer_in_both_directions_once`, which replaces the test of fix21-3.
