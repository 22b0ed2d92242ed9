# Work that waits for a passing run of CI

Commit bd2e1d25 has fixes of files, revocations, audio and calls, `roamlink-sim --breakdown`, and rules for a moving crew that cut the simulated peak's gap p99 to 120 to 220 ms.
The next commit reverts it to the tree of 3e9e9a4b, which passed `.ci/run` on 8 cores. Revert that commit to restore the work, and start with its `journal/open-bugs-after-the-limits.md` and `journal/ci-on-8-cores.md`.

Its parent, b76f8623, passed every step of `.ci/run` (with `PYTEST_JOBS=12`) but `test-phone`, whose list of bionic's functions lacked `fgetxattr`, `fsetxattr`, `fstatfs` and `pthread_self`.
bd2e1d25 adds them; they are not yet checked against bionic's `libc.map.txt`. No full run has followed.

The bugs that bd2e1d25 fixes or lists (core11, clients11, ops11, fix33-1, switch-11) are open in this tree, and its README does not list them. `test_relay_crash_costs_at_most_300_ms` failed 1 of 124 repeats here (switch-11).
