# Which RTP packets the bridge plays

**Problem.** The bridge trusted timestamps for time, one pair of packets for the format, and an empty queue for the end of a source.
Real senders break all three.

| Question | Rejected | Chosen |
|---|---|---|
| When is a frame due? | By timestamps, with negative gaps taken back: a sender with a step of twice its duration still plays at half speed. | By sequence numbers and arrival times. Timestamps only size a loss. |
| Is an old number a copy? | Always, within 100, as in RFC 3550: a sender that restarts with fixed numbers would be silent. | If its timestamp and payload are equal too. Only a stream's first packet, after 2 s, restarts it. |
| Is it Opus? | A longer fixed proof: it delays every real stream. | Two packets can suffice, but any malformed one among the last 16 prevents the proof, and about half of all random payloads are malformed. |
| Has the source ended? | A fixed silence: a change of SSRC would lose audio or keep that delay. | When its audio has run out. A source that has sent beside it waits longer. |

One case remains undecidable, and two seeds of the first property test found it: if a source runs out for over 30 ms just as a second
one begins, the second takes over.
