# Single frames are lost after a fault although a path works (open)

- **Found by:** the fixer of the promise check (a model), with `--duration 150 --seed 941` at commit 11dba08 on a busy machine.
- **Symptom:** Five violations of `p2.needless_loss` in 149,828 frames; see the table. The rules before checks-1 report two of them.
- **Cause:** Not traced, and no fix was attempted. Four had waits for a CPU of at most 5 ms, so the machine does not explain them.
- **Test:** `tests/known_issues/test_needless_loss_after_faults.py` runs the first 30 s. It depends on timing, so it may pass.

| Time | Stream | Lost frames | Time since the last fault began |
|---|---|---|---|
| 8.8 s | member3 to member1 | 1 | 0.74 s, the receiver's Wi-Fi, with a server |
| 10.6 s | member1 to member0 | 1 | 2.6 s, the Wi-Fi of both, with a server |
| 17.2 s | member1 to member2 | 3 | 0.54 s, a server's pause |
| 27.5 s | member2 to member0 | 1 | 0.65 s, the sender's Wi-Fi |
| 129.0 s | phone0 to phone2 | 2 | 0.35 s, a UDP block on the sender's Wi-Fi; a wait for a CPU of just under 30 ms |
