# limit-25: servers served a revoked phone whose serial the map lacked

- **Found by:** A review of the documented limits.
- **Symptom:** After a restore, `fleet revoke` succeeded, but a phone that had fetched its pool keys and never registered still got anyone's record, and relay bindings.
- **Cause:** Pool keys prove a device id and a serial. The revocation of a name applies to a time, which only the certificate has. An update had a certificate, but no server verified it.
- **Fix:** `NameRevocationChecker`, in the registry and in the relay. A device whose name was ever revoked is served only after it has presented an authentic, later certificate.
  A replacement adds it to its reads. Updates and bindings already had a way to ask for it. The map stays readable, because that is how a revoked phone stops.
- **Rejected on paper:**
  - The time in each request and in the key derivation. It invalidates the cached keys of every replacement, and a bind request has no field for it.
  - A tombstone for each handshake. It misses a phone whose homes were unreachable, which is the usual reason for never registering.
  - Serials that derive from the name. 40,000 names in 2^29 serials collide, and a restored directory would revoke the wrong phone.
- **Cost:** A replacement's reads are one certificate larger, and its first binding after a relay's start takes one more round trip. A server verifies one signature per replacement and start.
- **Remains:** Forward, flow and certificate requests have only a serial, and go to relays that are not the sender's homes. Such a phone can still send one way, and ask who is online.
  To refuse it, every phone would have to present its certificate to every relay before its first packet, also in a failover.
- **Test:** `RevokedNameTest`, `RevocationOfANameEndsTheBindingsOfAnUnknownSerial`; the rest in `tests/known_issues/test_missed_revocation.py`.
