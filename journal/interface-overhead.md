# Keeping the CLI and the bindings off the frame path

**Problem.** `call` usually talks to an Endpoint in another process. Frames that crossed the control
socket would wait whenever the command is paused or its stdout blocks, and could leave late.

**Choice.** The Endpoint's process opens the bridge and the audio, and a command only exchanges
requests and events. A command with its own Endpoint uses the same code over a socket pair. The
bridge charges a datagram's wait in the socket, from the kernel's timestamp, to its deadline.
Forwarding frames over the control socket was not built. Python uses ctypes, which needs no compiler.

`bench.bindings.overhead_bench --rounds 3`, on 32 cores that, except in the last row, also ran builds and simulations:

| Load average, priority | C++ p99, ms | Added p99, ms: C, Python, CLI | Goodput ratio: C, Python, CLI |
|---|---|---|---|
| 32 to 73, normal | 4.83 | 1.68, 5.31, 6.34 | 0.99, 0.91, 0.94 |
| 61 to 70, normal | 1.70 | 0.62, 1.69, 1.49 | 0.90, 0.86, 0.94 |
| 70 to 76, nice -10 | 0.90 | -0.05, 1.29, 1.49 | 0.87, 0.91, 0.94 |
| 20 to 40, normal, 5 rounds | 0.91 | 0.73, 1.23, 0.49 | 0.96, 0.93, 0.94 |
| Idle, normal | 0.36 | -0.02, 0.16, 0.26 | 1.02, 1.02, 1.00 |

The added median was at most 0.05 ms for C, 0.31 ms for Python and 0.25 ms for the CLI. Python and
the CLI missed the 1 ms target in every run under load, and met it on the idle machine. That fits a
wait for a core at each extra wakeup, but no profile has confirmed it. No file byte crosses any of these
interfaces, and the C ABI's ratio moved from 0.99 to 0.87 with no change to it, so three rounds
under this load cannot resolve 10%.

**Five missing frames.** The idle run delivered 5,995 of 6,000 frames, and none of the five belonged to the
CLI. The three probes close their Endpoint right after the last `send_frame`; the CLI does not. The peer
dropped a closed connection at once, with the frames that its application had not yet taken. In calls of
20 frames, 37 of 75 had 19. A closed connection now lasts until its last frame expires, as a closed call
already did, and 75 of 75 calls had all 20.
