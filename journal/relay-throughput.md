# Relay throughput

## Problem

The target is twice coturn's packets per core. A bare socket forwarder reaches 1.8 times, because the
kernel's send path costs about 5 microseconds per datagram and voice has a new destination each time.

## The socket path

- `recvmmsg` and `sendmmsg`, with reads of up to 256 datagrams ahead of each 128 that are sent. The
  backlog so lands in the relay's queues, which know priority and sender.
- A flow sends up to 4 voice packets or 32 file packets per turn, and consecutive ones share a GSO
  message. Sockets receive with GRO.
- One thread per share of the devices. A binding id starts with the first byte of its device's id, and a
  three-instruction socket filter steers by that byte. Steering alone is not enough: the kernel picks
  one socket for a whole GSO message, whose segments may name different devices. A thread passes such
  datagrams on.

These were built together and not measured one by one. On loopback they gave 1.2 to 1.4 times coturn up to
100,000 packets/s, with 68% of the time in the kernel. Ratios above 2 appeared only in overload: GSO starts to
merge voice when packets have queued for tens of milliseconds, which is too late for a call.

## What was tried next

| Option | Result | Kept |
|---|---|---|
| Waiting to coalesce packets per destination | At the simulated peak (scale 0.05), waiting 0.5, 2 and 5 ms would save 3.4, 6.1 and 10.1% of the relays' datagrams other than files. A phone seldom hears two relayed talkers through one server. | No |
| io_uring with multishot receive, provided buffers and deferred task work | 5.9 to 6.2 µs to send and receive a datagram, against 5.3 to 5.5 with `sendmmsg` and `recvmmsg` (a bare loop, medians of three runs). The cost is the UDP stack, not the system call. | No |
| Collecting input for 0.4 ms under load | At 50,000 packets/s, thousands per CPU second rose from 144-158 to 170-190 with XDP, and from 82-93 to 83-99 with sockets, which is within the noise. It adds 0.1 to 0.2 ms at the median. | Yes |
| AF_XDP sockets | About twice the socket path; see figures-894d7ba.md | Behind `--relay-xdp` |
| Forwarding inside an XDP program | Not built. It would repeat authentication and leases in BPF, bypass the fair queue, and need a BPF compiler in every build. | No |

The kernel refused nothing. Only veth was available, which has no zero-copy mode.

AF_XDP feeds the same `RelayServer`, so there is one implementation of every rule. It is not the default,
because it needs four capabilities and bypasses the firewall, and the reference peak needs only a
fraction of a core per server without it.

An XDP program can redirect only to a socket of the queue that received the packet, so it cannot steer by
device. With N threads, all but one in N datagrams are copied to another thread. That is the probable reason why XDP
scales less well than sockets: at saturation, four threads delivered 630,000 to 840,000 packets/s against
240,000 to 295,000 for one, and with sockets 470,000 to 530,000 against 138,000 to 150,000.

## Measuring it fairly

On loopback a relay pays for the delivery to its receivers, and its senders pay for its own receive path.
That would hide the XDP program and the copy into the ring. The benchmark therefore uses veth with threaded
NAPI at both ends, and charges each relay the threads of its end.

Pinning those threads and the relay to one core gave 2.0 to 2.8 times coturn with XDP up to 100,000 packets/s, and
leaving them free 2.3 to 3.2. A first profile, unpinned and with a 0.1 ms NAPI timeout, had 47% in the NAPI
thread (mostly veth's copy into an XDP buffer, and context switches) and 26% in the send call. The relay's own lookups and queues took
14%, so prefetching them was not tried.

## Not tried

Kernel receive timestamps, without which time in the socket buffer does not count toward a packet's age.
