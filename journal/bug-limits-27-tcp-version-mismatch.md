# limits-27: a version mismatch over TCP was not logged

- **Found by:** the limits tester (a model).
- **Symptom:** A 0.1.0 phone without UDP failed with no line in any log.
- **Cause:** A different preface closed the connection silently.
- **Fix:** The server logs `unsupported_version` with the address and both versions, at most once in 10 s.
- **Test:** `StreamGatewayTest.ReportsClientOfAnotherWireVersion`.
- **Cost:** None.
