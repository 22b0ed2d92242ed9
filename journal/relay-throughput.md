# Relay throughput

## Problem

The target is twice coturn's packets per core. A bare socket forwarder reaches 1.8 times, because the
kernel's send path costs about 5 microseconds per datagram and voice has a new destination each time.

## What was built

- `recvmmsg` and `sendmmsg`, with reads of up to 256 datagrams ahead of each 128 that are sent. The
  backlog so lands in the relay's queues, which know priority and sender.
- A flow sends up to 4 voice packets or 32 file packets per turn, and consecutive ones share a GSO
  message. The relay never waits for a second packet, since calls have no delay to spare.
- One thread per share of the devices, with nothing shared. A binding id starts with the first byte of
  its device's id, and a three-instruction socket filter steers by that byte. Steering alone is not
  enough: the kernel picks one socket for a whole GSO message, whose segments may name different
  devices. A thread passes such datagrams on.

These were built together and not measured one by one.

## Result

Under load, 1.0 to 1.4 times coturn up to 100,000 packets/s, and 1.8 to 2.1 at 400,000. The second figure is not a
pass: coalescing only starts when packets have queued for tens of milliseconds. With 4,000 flows at 50
packets/s, two packets to one destination are never in one batch.

Those runs shared the machine with a load average of 65 to 100, and the relay got 0.4 to 1.0 of a core.
A profile at 100,000 packets/s had 68% in the kernel, and 17% in three functions that each do one hash
lookup or one copy (`find_binding`, `push_datagram`, `authenticate_sender`), which suggests cache misses.
No tuning could be judged under that noise.

On an idle machine the ratios are 1.2 to 1.4 up to 100,000 packets/s, 1.7 to 1.8 at 200,000 (all
delivered, at a median delay of 16 ms) and 1.7 to 2.6 at 400,000. The target is missed there too.

## Not tried

AF_XDP or XDP, which is the remaining way past the socket's cost; prefetching the lookups of a batch;
and kernel receive timestamps, without which time in the socket buffer does not count toward a packet's age.
