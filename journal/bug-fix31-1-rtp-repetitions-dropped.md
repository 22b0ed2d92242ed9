# fix31-1: `--rtp-bridge` dropped the repetitions of a clip

- **Found by:** an independent test of the fix of clients9-12.
- **Symptom:** Of identical clips at 0, 11, 14 and 17 s, only the first two played.
- **Cause:** The history took a packet for a stream's first only if its source had no record, even an expired one. The clip at 11 s had no first packet, so its repetitions counted as copies.
- **Fix:** A packet also starts a stream if its sequence number jumps, or is not ahead of the source's latest record after a pause of 2 s. The jump covers long clips, and a second clip with other numbers.
- **Cost:** Each packet searches for its source's latest record, which is the last one unless sources alternate.
- **Test:** `RtpReceiverTest.PlaysEachRepetitionAfterTheRecordsOfTheFirstHaveExpired`, `PlaysTheRepetitionOfAStreamThatBeganWithAJumpOfTheSequence`, tests/known_issues/test_rtp_repeated_announcement.py.
