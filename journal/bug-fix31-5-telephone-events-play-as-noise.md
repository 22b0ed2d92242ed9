# fix31-5: `--rtp-bridge` played repeated DTMF digits as noise

- **Found by:** an independent test of the fix of field2-8.
- **Symptom:** The digits 8888, as telephone events without audio between them, played as 0.3 s of full-scale noise.
- **Cause:** The 4 bytes of an event parse as Opus. The timestamp step between two digits matched some run within a quarter, which proved the payload type.
- **Fix:** A packet of 4 bytes that claims 10 ms or more ends a run. That is 3.2 kbit/s at most, and Opus audio begins at 6.
- **Rejected, without measurement:** Ending a run at equal timestamps misses a digit of which only one packet is held. Excluding all packets of up to 13 bytes would silence Opus with short packets.
- **Cost:** None known.
- **Test:** `RtpReceiverTest.IgnoresRepeatedTelephoneEventsWithoutAudioBetweenThem`, tests/known_issues/test_rtp_telephone_events.py.
