# CPU time of transfers

## Problem

One transfer on loopback moved 1.5 to 1.7 Gbit per CPU second, just at the target, and 10 kB files
arrived at 190 per second. Figures are from `throughput_bench` on a busy machine.

## Large files

| Change | Gbit per CPU second, sender / receiver |
|---|---|
| Before, on the same machine | 2.2 / 2.0 |
| One keystream call per packet (frame-cost.md) | 2.5 / 2.3 |
| OpenSSL's ChaCha20 and Poly1305 from 768 bytes | 3.2 / 2.9 |

Before the last change, libsodium took 41% of the CPU time, the kernel 32 to 36%, Roamlink's own code 12
to 14%, and the hash 4%. For one packet, libsodium's ChaCha20 and Poly1305 took 1,250 ns each, OpenSSL's
690 and 490 ns. OpenSSL's combined cipher took 1,790 ns, and decrypts before it verifies, which would
spoil a packet that must be tried under a second key.

Loading OpenSSL's algorithms takes 2 ms and 3 MB, so the Endpoint does it when it opens.

AES-GCM would halve the cipher's time again on processors that have it. It was not tried, as it needs a
negotiated second cipher.

## Small files

A file costs about ten syncs at the receiver and four at the sender, and one worker ran them in turn.

| Option | Result |
|---|---|
| One commit for a batch of transfers | Rejected on paper. Every step of `PartialFile` would be split in two. |
| Up to 16 workers, with each transfer's tasks in order, and one record write less | 190 to 1,080 files per second. Chosen. |

The kernel now takes 77 to 85% of the CPU time, most of it in waiting for and waking from syncs.
