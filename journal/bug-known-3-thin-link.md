# known-3: a call stays impaired on a link of 300 kbit/s or less (partly fixed)

- **Found by** the simulator's random faults, and on the real programs by the history tester (a model).
- **Symptom.** A call with large frames, or beside a file or its acknowledgements, loses frames for seconds.
- **Cause and fix of one part.** A short delay started a recovery whose copies filled the link; `bug-known-5-recovery-*.md` has that fix and the failed attempts.
- **Open.** A packet's transmission time on such a link counts as a queue.
- **Tests.** `ThinLinkTest`; `tests/known_issues/test_history_known3_slow_uplink.py` and the seeds marked known-3 in `tests/sim/known_failures.txt` show what remains.

Traces of the runs that fail. Each seed passes once the first link named in its row has 10 Mbit/s, except 3000052, which keeps one of six violations.

| Run | Trace |
|---|---|
| 3000004, `slow_resume` | Wi-Fi has 100 kbit/s and LTE 200. A talkspurt takes 101 to 118 ms over LTE, and its few copies 92 to 101 ms over Wi-Fi. The other violation is [sim-9](bug-sim-9-false-clock-step.md). |
| 3000030 | Calls with 400-byte frames share 500 kbit/s of LTE. When the second direction starts to talk, the delay rises from 68 to 135 ms. |
| 3000052 | A file, checks and a call share 50 kbit/s of Wi-Fi. Frames take up to 237 ms, the lease is suspended, and the sender then skips frames for the queue. |
| 3000078 | Beside a file, frames and copies go over 200 kbit/s of LTE and take up to 184 ms there; Wi-Fi mostly takes 60 to 116 ms. |
| 3400310 | Wi-Fi has 200 kbit/s and LTE 100. Frames take 84 ms at best, and up to 285 ms beside the copies of a recovery. |
| 3400358 | Calls, checks and registrations fill 50 kbit/s of LTE, the only uplink that one end uses. Frames take up to 418 ms. |
| 3401240 | A file and a call reach a phone over 50 kbit/s of LTE, where frames take 78 to 288 ms. The queue also raises the receiver's margin to as much as 56 ms. |
| `FieldTest.TransferYieldsWhenTheRateDrops` | The link falls from 2 Mbit/s to 300 kbit/s. The file's packets raise the delay to 157 ms, and 17 frames are late or skipped in 400 ms. |

The three seeds from 3400310 also report `slow_recovery`, of 8.0, 7.8 and 6.0 s. That check counts the silence between two lost
talkspurts: the streams submitted at most 50, 81 and 125 frames in those times.
