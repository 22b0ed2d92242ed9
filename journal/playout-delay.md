# When a received frame plays

**Problem.** The mouth-to-ear budget is 150 ms and the transport may use 110. Capture (20 ms), Opus
(6.5 ms) and the playback buffer (20 ms) leave no room to play every frame at its deadline, yet
playing on arrival would make each failover audible.

| Option | Result (`bench.audio.mouth_to_ear_bench`) |
|---|---|
| Play at 110 ms (run with `--deadline 140`, which also relaxes the transport) | Medians 145.9 to 165.9 ms in 2 rounds; over the budget in 3 of 4 periods. 59 of 60 clicks heard. |
| Play at 80 ms, and a later frame on arrival until its deadline | Medians 126.5 to 136.6 ms in 4 rounds, maximum 138.3. 116 of 119 clicks heard. |
| Play at 80 ms and drop later frames | Not built: a steady 95 ms path would be silent with no event. |

The second was chosen. The sum on paper for the first, 146.5 ms, was a wrong guess: the sound
server adds to it, and a concealed frame can add up to 20 ms more. The three unheard clicks all came
after the failure, on lossy links; whether loss or lateness took them was not examined.

A frame that continues the audio may play up to 60 ms early. Otherwise a sender that is descheduled
for 15 ms would cause one concealed and one dropped frame, although no frame was lost.
