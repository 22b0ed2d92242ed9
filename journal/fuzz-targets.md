# Getting the fuzzers past the ciphers and into the state machines

**Problem.** A run of a whole deployment takes about 50 ms under the sanitizers, so ten minutes give only
thousands of inputs. The first deployment target edited a few datagrams of one protocol in flight, and the
first stored-state target ran the deployment twice per input while checksums rejected most of its edits.
The control target stopped at the message reader.

**Choice.** More work per input, since the count of inputs cannot grow much.

| Target | Change | Inputs in 10 minutes, before and after |
|---|---|---|
| Deployment | An input is a program. Most operations inject an edited copy of the latest datagram of one kind, with a fresh packet number; others advance time, make a request or inject a fault. Random 4 KiB seeds start with hundreds of forgeries each. | 4,444; 8,113 |
| Stored state | Snapshots of 32 phases are recorded once, and xxHash is overridden like the ciphers. | 10,442; 17,609 |
| Control requests | New: a real daemon with no links. Paths and device names come from a fixed list, because ALSA names can run commands. | 32,324 |

Line coverage of all corpora together, after five minutes each: voice 98%, path 96%, wire 96%, crypto 96%,
endpoint 93%, directory 93%, gateway 92%, transfer 92%, relay 89%, registry 85%. Membership changes and the
TCP and TLS code are not reached. With the duplicate check of the reorder buffer removed, the deployment
target fails its order invariant.

**Findings.** A first update with serial 0 and no certificate made a server dereference null; only a holder of
the pool secret can send one. The control socket converted floats to integers with undefined behavior.

**Wrong guess.** The request target ran 8 inputs per second, and I blamed transfers that accumulated in the
daemon. Cancelling them changed little. The profile showed 80% in LeakSanitizer: libFuzzer scans for leaks
after any input with more allocations than frees, which other threads cause all the time. With leaks checked
at exit only, it runs 54 per second.
