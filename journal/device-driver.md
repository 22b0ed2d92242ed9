# The Linux driver

## Problem

The core needs sockets that leave by the chosen interface under any routing set-up, timers that count
suspended time, and a `send_frame` that never waits for the disk, DNS or netlink.

## Sockets

| Option | Result |
|---|---|
| Bind to the address | Rejected on paper: without a `from` rule the packet leaves by the default route. |
| A wildcard socket bound to the device | Survives address changes, but has no source address at route lookup, so `from` rules do not match. |
| The same, with the source in `IP_PKTINFO` | Chosen. The policy routing test in the lab covers it. |

A socket stays open while its interface exists, so a link that returns has its port and NAT mappings.
Netlink notifications only trigger a full dump on a second thread; a lost notification then costs nothing.

Sending and receiving 1,400-byte datagrams on loopback, per CPU second (`platform_bench`, median of 3):

| Method | Datagrams |
|---|---|
| One system call each | 140,000 |
| `sendmmsg` and `recvmmsg` | 161,000 |
| Segmentation offload and GRO | 2,264,000, an upper bound, since loopback never segments |

`EINVAL` means either that the driver rejects segmentation or that a segment exceeds the MTU. So the option
is turned off only if the same datagram then succeeds without it.

## Threads

`send_frame` runs the core under one mutex and writes to the socket itself. The worry was that a media thread
busy with file data would retake a `std::mutex` ahead of it. The first two comparisons of wall time showed no
difference at all: at a load average of 80, preemption dominated the 99th percentile (6 to 16 ms either way).
Counting acquisitions instead settled it, during an unshaped transfer, three runs each:

| Mutex | Most acquisitions that overtook a waiter | Hold time, p99 of CPU time |
|---|---|---|
| `std::mutex` | 9 to 29 | 1.2 to 1.8 ms |
| `FairMutex` (chosen) | 1 | 0.7 to 1.9 ms |
