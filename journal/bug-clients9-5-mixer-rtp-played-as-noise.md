# clients9-5: a mixer's RTP was played as noise

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** G.711 RTP with an extension and two contributing sources was recorded as noise at full scale.
- **Cause:** The check for RTP was skipped for any Opus packet of 20 ms, which such a header also is.
- **Fix:** It is skipped only for CELT frames of 20 ms, and only if they lack an extension of RFC 8285.
- **Cost:** Opus of 20 ms in several CELT frames starts after 16 packets if its first bits are those of RTP.
- **Test:** `FrameFormatTest.PlaysNoRtpWithAnExtensionAndAnyCountOfContributingSources`.
