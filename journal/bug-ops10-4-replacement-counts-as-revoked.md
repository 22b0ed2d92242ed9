# Without the pool's answer, a valid replacement counted as revoked (ops10-4)

- **Found by:** an independent test of the operator's tools
- **How it showed:** A phone that started without coverage called a replaced peer, and the call closed with `revoked` after 2 s. A group took that as final, and never invited the replacement.
- **Cause:** `Connection::advance_handshake` took a cached revoked certificate as proof, as long as no server had answered.
- **Fix:** Only the pool's answer ends a handshake early. Otherwise a call waits for its 10 s. It then closes with `revoked` if this process has seen the
  revocation, and else with `peer_unreachable`, as a group's call always does.
- **Test:** `RevocationDuringHandshakeTest`, `test_replacement_is_treated_as_revoked.py`.
- **Cost:** Without a pool, a call to a revoked phone closes after 10 s instead of 2.
