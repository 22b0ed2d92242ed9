# known-3: a call stays impaired on a link of 300 kbit/s or less (partly fixed)

- **Found by** the simulator's random faults, and on the real programs by the history tester (a model).
- **Symptom.** A call with large frames, or beside a file or its acknowledgements, loses frames for seconds.
- **Cause and fix of one part.** A short delay started a recovery whose copies filled the link; `bug-known-5-recovery-*.md` has that fix and the failed attempts.
- **Open.** A packet's transmission time on such a link counts as a queue.
- **Tests.** `ThinLinkTest`; `tests/known_issues/test_history_known3_slow_uplink.py` and the seeds marked known-3 in `tests/sim/known_failures.txt` show what remains.
