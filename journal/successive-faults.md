# Faults in quick succession

## Problem

P2 held only for a remaining link that had been untouched for 6 s. In the lab, 20 of 993 gaps after a more recent fault exceeded
300 ms, the worst 1,100 ms. A link that carries nothing is proved every 4 s, and until then a device does not know that it has
returned or that its NAT has changed its mappings. The fuzzer missed this because its checker made the same exception.

## Options

Simulated, 200 seeds: both talk over Wi-Fi (5 ms), both LTE NATs (25 ms) rebind at random in the 2 s before Wi-Fi fails. Each cell
is the longest gap in ms.

| Change, each on top of the one before | Wi-Fi fails at one end | At both ends | At both ends, and a server dies |
|---|---|---|---|
| None | 520 | 600 | 1,060 |
| Poll unheard links during voice, probe the spare links at the first overdue frame, withdraw all bindings of a rebound NAT at once | 160 | 240 | 380 to 440 |

At the peak with `peak_nat_rebind --scale 0.025`, 8 seeds, the same changes trade gaps against reattachment, because every
announcement loads a tower that is already at 90%:

| Variant | P2 violations | `reattach_ms` p99 | `check_link_share` p99 |
|---|---|---|---|
| Before | 11 | 1,325 | 0.27 |
| Count a rebind as a disturbance (frames pair, exploration waits), and only authentic datagrams as a sign of life | 11 | 1,180 | 0.27 |
| Also poll unheard links | 14 | 937 | 0.27 |
| Also announce a rebind to silent peers at once | 20 | 622 | 0.33 |
| Also probe a link when a relay delivers another phone's packet | 41 | 586 | 0.35 |

## Choice

All but the last. That one looked free, but it makes every phone react in the same 500 ms.

A dual-stack link keeps one binding in each address family, so a rebind leaves it reachable with no reaction at all. That costs
8 bit/s per connection at the peak. A third binding for IPv6 would have cost half as much again as all proofs together.

When two links were new, only the first announced itself, through whichever servers were next in the rotation. If that link or
those servers failed, the peer learned of the second too late (3 of 100,000 seeds). Now each new link announces itself, first
through the two servers on which the peer is most likely to be bound.
