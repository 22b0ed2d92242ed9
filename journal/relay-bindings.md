# Bindings: who picks the id, and what a proof costs

Routes have since replaced the random ids and the spare binding; see [relay-routes.md](relay-routes.md).

## Problem

A phone on a new address is unreachable until a relay has proven that address, and `reattach_ms` has
room for about two round trips. Each binding must also be proven again within 5 s, out of a budget of
700 bit/s per connection end for all checks.

## Options

| Option | Result | Kept |
|---|---|---|
| The relay assigns the id | The announcement waits for two round trips. Not built. | No |
| The device picks the id, and the relay holds packets for it | The announcement and the bind overlap. The proof reaches the relay after three one-way delays, as the peer's first challenge does. | Yes |
| Pending state for unproven ids | Not needed: a hold queue keyed by destination and a stateless cookie do the same, and also cover a lost request. | No |
| One duplicate of the first request, after 45 ms | Failed a test that sweeps a 40 ms loss burst over the exchange. At 60 ms RTT, a burst from 30 to 70 ms takes both the duplicate and the challenge. | No |
| A second duplicate at 90 ms if nothing was answered | That case costs 90 ms instead of a 200 ms timeout. It is sent only when the RTT is above 90 ms or something was lost. | Yes |
| A separate 15-byte renewal | On paper it saves 30% of the proofs' bytes. Its answer to a moved address would be larger than the request, and an unknown id could get no authenticated answer. Not built. | No |
| The same id after a relay restart | Saves announcements, but a peer that was told "unknown binding" would have to revive a dead candidate. | No |
| Probing the other address family when a link is added | One more request and answer on the fallback link in its worst second. It now waits for the next burst. Not measured by itself. | No |

## Numbers

One message serves for binding and renewal: 62 IP bytes per binding every 4 s. In
`peak_tower_failure` at scale 0.02, that was 469 kB in 8 s for 4,800 connection ends, or about
100 bit/s per end. An estimate of 195 bit/s, made from the same count, was an arithmetic error.

## Reaching an idle phone after servers fail

An idle phone speaks every 20 to 25 s, and only then noticed that its relays were dead or had
restarted. A new call took 29 to 35 s with two of three home servers dead, and the connect timeout
had been raised to cover that.

| Option | Result | Kept |
|---|---|---|
| A shorter keepalive interval | Wakes the radios more often. Not built. | No |
| Three announced bindings | Every peer would check the third, also at the peak. Not built. | No |
| A spare binding on the third home server, only while idle | One more datagram in each burst. The lab test with two dead servers takes 7 s in all, with the caller also trying every home server once a lookup has failed. | Yes |
| Running relays wake the phones of one that restarted | Does not cover a restart of the whole pool. Not built. | No |
| A relay appends its bound addresses to a file, and asks them for a proof at its start | The lab test that restarts every server takes 3 s in all. The file is never synchronized, so after a power loss the keepalive is the fallback. | Yes |
