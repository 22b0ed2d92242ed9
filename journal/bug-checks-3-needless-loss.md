# Single frames are lost after a fault although a path works (open)

- **Found by:** the fixer of the promise check (a model), with `--duration 150 --seed 941` at commit 11dba08 on a busy machine.
- **Symptom:** Five violations of `p2.needless_loss` in 149,828 frames; see the table. The rules before checks-1 report two of them.
- **Cause:** These five were not traced, and no fix was attempted. Four had waits for a CPU of at most 5 ms, so the machine does not explain them.
- **Test:** `tests/known_issues/test_needless_loss_after_faults.py` runs the first 30 s. It depends on timing, so it may pass.

| Time | Stream | Lost frames | Time since the last fault began |
|---|---|---|---|
| 8.8 s | member3 to member1 | 1 | 0.74 s, the receiver's Wi-Fi, with a server |
| 10.6 s | member1 to member0 | 1 | 2.6 s, the Wi-Fi of both, with a server |
| 17.2 s | member1 to member2 | 3 | 0.54 s, a server's pause |
| 27.5 s | member2 to member0 | 1 | 0.65 s, the sender's Wi-Fi |
| 129.0 s | phone0 to phone2 | 2 | 0.35 s, a UDP block on the sender's Wi-Fi; a wait for a CPU of just under 30 ms |

In the runs that `tests/sim/known_failures.txt` lists for this bug, audio resumes within 160 ms, and a later loss extends the impaired span.

| Run | Trace |
|---|---|
| 1000059, 4000032 | A relay crashes, and 7 or 8 frames are lost. Copies then arrive, but no answer is back 300 ms after the first unanswered frame. The other relays hold the next frame for a new proof, as P1 requires, and it is dropped as late. |
| 4000017 | A group's copying relay is cut off from the other servers, and 8 frames are lost. One more waits for a proof as above. The speaker then sends through the same copying relay again, which costs 4 frames. |
| `cases/stalls_after_failover.toml` | Both ends lose Wi-Fi, and 6 frames are lost. After ten copies over LTE, only some frames are copied until the failover. |
