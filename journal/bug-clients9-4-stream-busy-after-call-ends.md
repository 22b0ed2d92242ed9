# clients9-4: a call was declined just after its peer's previous call

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** With one RTP stream, a change of channel was declined. With more, it got another stream.
- **Cause:** A hang-up waits one deadline for the last frames, and a group closes after the events of its members, so the new call came first.
- **Fix:** The call and its events wait while the stream that it should take has a call that is ending.
- **Cost:** It is answered up to one deadline of the previous call later.
- **Test:** `tests/bindings/test_rtp_stream_reuse.py`.
