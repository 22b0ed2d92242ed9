# Key update without a gap

## Problem

Keys must change in band with one phase bit, under reordering and with either direction cut for 36 s.
A connection without a session sends nothing for hours, so a whole key generation can consist of one
lost packet.

## Options

| Option | Result |
|---|---|
| Each sender advances on its own timer | Rejected on paper. It tolerates 36 s, but two lost generations on an idle connection leave the receiver with no way to find the key. |
| Advance after an acknowledgement, as in QUIC | Rejected on paper. Voice packets have no acknowledgements, and the protector would depend on the frames above it. |
| Lockstep: follow the peer, and lead by at most one | Chosen. The phase bit of received packets is the acknowledgement. |

The first guess for lockstep was that a receiver needs only the previous, current and next key. It also
needs the one after next: B advances to g, A follows, all of A's packets are lost, and A advances to
g + 1 while B still expects g - 1.

The first implementation restarted the 180 s timer when the send key advanced. The randomized test
(6 virtual hours, outages of up to 9 minutes, 5 s of reordering) failed on it. A side that had been ahead
for more than 180 s advanced again the moment its peer caught up, so two updates fell within one network
delay and a delayed packet found its key discarded. The timer now restarts when the receive key advances.

## Failed opens must not change the packet

libsodium clears the output of a failed decryption, which is the packet itself when decrypting in
place, so a second key could not be tried. `open_in_place` verifies with a null output and then applies
the stream cipher. Sealing and opening 80 bytes took 1,803 ns through `PacketProtector` and 1,777 ns with
the two primitives alone (`make bench MODULES=crypto`, one run on a loaded machine).
