# clients7-1: `call --udp-bridge` without `up` declines the peer that it names (open)

- **Found by:** a lead of a tester (a model), confirmed by the developer of the commands (a model).
- **Symptom:** That peer's bridge call closes with `declined`.
- **Cause:** Only audio commands merge incoming calls.
- **Failed attempt:** Without `up`, a bridge merged the bridge calls of its peers. It then forwarded frames twice (fix21-1),
  forwarded frames of unlisted devices (fix21-2), and accepted calls that carried one direction (fix21-3). These are worse than
  a reported decline, so the change is reverted.
- **Test:** `tests/known_issues/test_cli_bridge_without_up.py`, expected to fail.
