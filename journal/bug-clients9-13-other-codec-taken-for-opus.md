# clients9-13: another codec passed for Opus

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** A codec with 240 ticks per packet reached the phone as noise at full scale.
- **Cause:** One pair of packets that happened to fit proved the source for good.
- **Fix:** The proof also needs one configuration, a fitting arrival and bitrate, and no recent malformed packet. Malformed packets withdraw it. See [rtp-source-selection.md](rtp-source-selection.md).
- **Cost:** None measured.
- **Test:** `RtpReceiverTest.PlaysNoOtherCodecWhoseTimestampsFitOpus`.
