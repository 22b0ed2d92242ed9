# No second Opus encoding in the CLI

With a `fallback_payload`, precautionary copies carry it instead of the frame. That pays only if a decoder can take single frames
from another encoder. An Opus frame is predicted from its predecessors, and at 8 kbit/s it also has another mode and bandwidth.

Wideband PESQ of three espeak-ng voices through libopus at 48 kHz: frames of 80 B, of which some are concealed or replaced by those
of a second encoder at 20 B. With none missing, which full copies give, the score is 3.85.

| Missing frames | Concealed | Replaced |
|---|---|---|
| 1 in 20 | 2.14 | 2.08 |
| 3 in a row, every 2 s | 2.82 | 3.04 |
| 6 in a row | 2.38 | 2.82 |
| 15 in a row | 1.77 | 2.43 |

A single replaced frame is no better than a lost one, and single losses are what copies repair most often. The gain in a long burst
stays far below that of a full copy. So the CLI supplies no fallback, and runs one encoder.
