# Who takes an audio session's frames

**Problem.** Each call had a thread, and each frame woke all of them. A console with 800 silent calls got 3 to 5% of its speakers' frames.
The session also needed the peer's name, a member's disconnection, and a way to report late frames.

| Option | Verdict |
|---|---|
| One condition variable for each call | Not built: 2,200 threads would still wake ten times a second to notice their removal. |
| One thread that waits for any call | Not built: it needs a new function too, and a frame that arrives at 90 ms expires in the Endpoint if that thread is 4 ms late. |
| The Endpoint passes each frame to the session under its lock | Chosen. |

The session only appends to a list there, and takes the mixer's lock only if it is free, so decoding never delays the Endpoint.
`libroamlink_audio_c.so` attaches through one new C function, whose argument is internal. The packages already require equal versions.

With 2,192 silent calls and 16 speakers with a tone each, every tone was in every 20 ms of 5 s, no frame was late, and the console's
process took 0.09 cores (one run, in Python, on three shared cores).
