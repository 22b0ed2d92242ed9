# The limit for unanswered media rested on one old RTT

This covers calls9-4, calls9-8, calls9-9 and groups9-3.

- **Found by:** independent tests of two-party and group calls.
- **Symptom:** After a past delay spike, a new owner got ciphertext for up to 1.9 s. A path that became slower, a satellite link at a talkspurt's start, and
  an RTT just below 220 ms all lost frames.
- **Cause:** A relay measured the RTT only while it carried media, and one sample replaced a base RTT of 10 s ago. A direct path took its base RTT from the first
  challenge of a lease, and never raised it. Relays asked for reports at most every 100 ms, which with 200 ms of RTT exceeds the limit. Probes and handovers
  always applied 300 ms, and a reported base delay saturates at 255 ms, so a speaker left relays that worked.
- **Fix:** `LeaseRtt` keeps a base RTT that needs 10 s to rise, and a current RTT that expires after 300 ms. The device runs one on its proofs, which continue in
  silence, and states the result in each bind request. The interval of reports follows the RTT. Probes and handovers apply the limit of the media.
- **Tried:** A fixed byte in every bind request broke the 64 bytes of an ordinary proof, so only an RTT above 120 ms is sent. Letting the relay measure by extra
  proof requests was rejected without a run: in a peak, most new bindings start behind a queue.
  A current RTT that followed one sample let a radio stall prolong stray media, in seed 3920104 with a deadline of 800 ms. It now needs 500 ms of delayed samples.
- **Wrong guess:** The gaps on a satellite link were first blamed on a final probe that came too early. That was real, but the larger cause was that a probe lacked the
  option for the long limit, so its report named the link as suspended.
- **Cost:** Two bytes per proof on a slow link. After a delay of over 10 s has ended in a silence, a relay keeps the long limit for up to two proofs, 8 s. After a
  rise, a talkspurt's start can lose frames until the base RTT has followed, within about 20 s.
- **Test:** `SlowPathTest`, `LeaseRttTest`.
