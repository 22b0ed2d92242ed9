# switch-10: A group's first talkspurt lost frames through distant relays

- **Found by:** Repeats of `test_first_second_is_delivered_through_distant_relays`.
- **Symptom:** In 5 of 32 runs on 8 busy cores, one listener got 0.86 (four times) or 0.74 of the first second. The test expects 0.9.
- **Wrong guess:** A lease, because fix32-4 has gaps of 7 frames too.
- **Cause:** The speaker presumed the hop between two relays too slow, and sent to each listener's relay. A delay of about 10 ms then made a link contended, and a contended
  link accepts only a measurement. Frames took the hop, and were late until their first report had measured it: one round trip, or 7 frames.
- **Fix:** Within a talkspurt, the presumption lasts until a probe has crossed the hop.
- **Cost:** One probe for each hop, and a request for each relay during one more round trip on the contended link.
- **Test:** `DistantRelaysTest`. Of 30 seeds of `stalls_beside_distant_relays.toml`, the longest gap fell from 280 to 0 ms.
- **Open:** A first talkspurt that starts on a contended link still measures the hop with its frames.
