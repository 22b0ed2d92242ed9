# Late frames under CPU starvation

## Problem

The demo, confined to two busy cores, delivered 4 of 10,000 frames after the deadline, although the
receiver checks the deadline when the application takes a frame. The simulator cannot show this,
since its code takes no time between two statements.

## Cause

Four calls on two cores with 20 busy loops made it common. Logging the age that each end believed
beside the true age showed two causes:

1. The bridge measured how long a frame had waited, and `Call::send_frame` then waited for the
   Endpoint's lock before it read the clock. That wait, up to 350 ms, was missing from the age.
   Submission times never decrease, so the whole backlog behind that frame inherited its time.
2. Less often, the receiving thread was descheduled after the check, when it released the lock.

Wrong guesses: that the probe's own send time was early (it now comes from the kernel, which
changed nothing here), and that a stall moved the clock offset (its bounds never crossed).

## Result

Three alternating runs of 40 s each, with the workload of `bench/lab/cpu_starvation_bench.py`:

| Version | Late frames per run | Frames |
|---|---|---|
| Before | 15, 20, 167 | 70,498 |
| `send_frame` adds its wait for the lock to the age | 0, 2, 0 | 70,048 |
| The daemon also checks again after the lock is released | 0, 0, 0 | 72,103 |

A process can still be descheduled in the few instructions between the last check and the system
call. Only the player can close that window, from the frame's own timestamp.
One frame in about 450 SIGSTOP pauses of the random fault test was delivered at the end of its pause,
which fits that window; the cause was not confirmed.
