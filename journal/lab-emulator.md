# How the lab emulates links

## Problem

The lab must give real programs real interfaces, NATs and delays, without netem, without root, with
many labs on one machine, and with nothing left behind after SIGKILL. Its measurements decide
whether a gap is 0 or 20 ms, so its own error must be about a millisecond.

## Devices

| Option | Result |
|---|---|
| netem on veth | The development kernel has no `sch_netem`. Not tried further. |
| tun or tap, one descriptor per device | The first plan. Not built: `/dev/net/tun` has mode 0600 on a machine without udev, and is absent in most containers, so a user namespace is not enough. A read from a tun device also has no timestamp, so every stall of the emulator would add to the delay. |
| veth pairs and one `AF_PACKET` ring | Chosen. It needs no device node. The ring gives the time at which the sender transmitted, so a stall shorter than the link's delay changes nothing. |

The price of veth is that offloads must be off (`ethtool`), or the emulator would see 64 KB
segments without checksums. ARP is off and every device has one MAC address, so the emulator is an
IP switch and a phone changes network by changing its segment.

One link between two phones' NATs, configured as 2 x 5 ms at 20 Mbit/s (10.1 ms with transmission),
measured by the probes over 150 frames:

| User | Minimum | Median | Maximum | Set-up of 9 namespaces | Teardown |
|---|---|---|---|---|---|
| root | 10.5 ms | 10.7 ms | 11.0 ms | 0.82 s | 0.07 s |
| unprivileged | 10.3 ms | 10.7 ms | 11.1 ms | 0.87 s | 0.07 s |

With all 32 virtual cores busy and 15% of their time stolen by the hypervisor, delays rose by up to
40 ms whatever the priority. Tests therefore assert safety and continuity, and the failover
benchmark prints the emulator's longest stall beside each gap.

## Cleanup

Named namespaces with a cleanup handler leak on SIGKILL. Instead the emulator is process 1 of a PID
namespace and exits at the end of its stdin, and the namespace names are on a private tmpfs. One
case remained: `nsenter` stops itself when its child is paused, and would stay stopped. It now runs
in its own process group, not its own session, so the kernel sends it SIGHUP and SIGCONT when the
owner dies. A test kills the owner while a program is paused.

## Wrong guesses

- Polling `roamlink status` four times a second for the timeline looked cheap. With five phones it
  took half of the demo's CPU time (55 s, against 29 s with one `status --watch` per phone).
- The first tuning of libwebrtc's ICE checked every pair, the selected one too, every 20 ms. The
  selected pair has priority, so the backups got no check and the gap was 5,200 ms, worse than the
  default. Gaps and bytes for two-way talk, one run each for Wi-Fi failing at one end and at both:

  | Selected pair every | Check every | Gap | Bytes |
  |---|---|---|---|
  | 20 ms | 20 ms | 5,200 to 5,260 ms | 2.38x |
  | 1,000 ms | 20 ms | 960 to 1,020 ms | 1.71x |
  | 40 ms (chosen) | 20 ms | 120 to 140 ms | 2.07x |
  | 40 ms | 10 ms | 80 ms | 2.95x |

## Agreement with the simulator

`bench/lab/simulator_comparison_bench.py`, four runs each, first with no jitter on the clean links:

| Scenario | Lab gap, median / max | Simulated gap | Lab bytes | Simulated bytes |
|---|---|---|---|---|
| Wi-Fi fails at one end | 10 / 20 ms | 0 / 0 ms | 1.48x | 1.23x |
| Wi-Fi fails at both ends | 0 / 0 | 0 / 0 | 1.19 | 1.16 |
| The same, symmetric NATs on LTE | 0 / 20 | 0 / 0 | 1.33 | 1.28 |
| The same, lossy links | 40 / 80 | 40 / 40 | 1.25 | 1.23 |
| The same, Wi-Fi 25 ms and LTE 35 ms | 40 / 40 | 20 / 40 | 1.22 | 1.18 |
| Mesh and one Wi-Fi fail | 60 / 140 | 60 / 60 | 1.53 | 1.27 |

The median gaps agree within one frame. The bytes of the first row did not: a capture showed every
third frame copied to the standby, because real processes always see some jitter. With 1 ms of
jitter the simulator gives 1.43x, so the comparison now uses 1 ms on both sides.
