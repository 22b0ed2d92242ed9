# api5-6: a call to a closing Endpoint counted as answered

- **Found by:** a tester of the commands (a model).
- **Symptom:** `call` got `peer_close`, exited with 0 and replaced `--output`.
- **Cause:** While `close` waited for acknowledgements, new calls were accepted and then hung up.
- **Fix:** They are declined. The owner of a group invites the device again.
- **Test:** `CloseReasonTest.ClosingEndpointDeclinesNewCalls`.
