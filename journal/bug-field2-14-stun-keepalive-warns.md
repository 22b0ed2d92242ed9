# field2-14: STUN keepalives caused warnings

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** Each was "not an RTP packet".
- **Cause:** Only empty keepalives were known.
- **Fix:** STUN is recognized by its magic cookie.
- **Cost:** None.
- **Test:** `RtpReceiverTest.IgnoresStunKeepalives`.
