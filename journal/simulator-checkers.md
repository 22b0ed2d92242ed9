# Checking the promises from outside

## Problem

The checkers may not trust the product, but packets are encrypted. They see who sent a datagram,
where it arrived, its connection id and one bit that says whether it carries media.

## Which phone is a packet meant for?

| Option | Result |
|---|---|
| The first phone that receives the id and has a session with the sender | False alarms. A dispatcher's challenge reached the new owner of an address, with whom it also had a call. |
| Read the id from the handshake | It is encrypted. |
| Put 12 bits of the phone's index into each 4-byte random value | Exact. With the other 20 bits drawn independently, a restarted phone once chose its old id again and sent no reset, which looked like a product bug. They are now a permutation of a counter. |

## Planted bugs

Each row is one change to the product, run with `roamlink-sim fuzz --seeds 1..500`. Without a change,
no seed failed. `tests/sim/checker_test.cc` keeps a planted defect for each promise.

| Promise | Change | Failing seeds | Checks that fired |
|---|---|---|---|
| P1 | `tuning.skips_leases` | 401 | `media_without_lease`, `stray_media` |
| P1 | Unanswered media suspends a lease after 1,500 ms | 4 | `stray_media` |
| P2 | The receiver adds 10 ms to the deadline and subtracts no margin | 70 | `late_frame` |
| P2 | The reorder buffer accepts sequences that it has released | 456 | `duplicate_or_reordered_frame` |
| P3 | The receiver does not sync the file | 192 | `acknowledged_bytes_missing`, `wrong_file`, `transfer_restarted` |
| P4 | One server is a quorum | 0, then 19 | `update_not_visible` |
| P5 | The hold is 20 s | 16 | `early_close` |
| liveness | No stateless reset | 30 | `call_stuck`, `transfer_stuck` |

The quorum of one first passed: independent faults seldom make a replica miss an update and then get
asked for it. The generator now also combines a partition, an address change and lookups.

## What the fuzzer and the field tests found

| Finding | Cause | Outcome |
|---|---|---|
| Late frames, or silence for minutes, after a clock step | A step shorter than the RTT moved one bound of the clock offset and left the other stale. | Mostly fixed. A small step can still look like asymmetry. |
| A call never connects again | Keys that the peer had dropped were kept for as long as the application redialled. | Fixed. |
| A peer's handshakes are ignored for 2 minutes | An idle connection that was never confirmed still claimed precedence. | Fixed. |
| The first call takes 7 s on a host with many bridges | The registry client tried links one by one, with backoff. | Fixed. |
| A new call's frames arrive in 65 ms and are dropped for 3 s | The silent callee's only outbound clock sample was taken in a queue, and the next came with the renewal 4 s later. | Fixed: such a drop requests a check. 3,124 to 444 ms in the test; p99 of `call_setup_ms` 3,739 to 2,250 over 10 small peaks. |
| Gaps over 300 ms after a silent IPv4 rebind | The link's IPv6 address still works, but had no binding or lease. | Fixed: one binding in each family. 62 failing seeds of 100,000 became 5. |
| Late frames in 20 of 100,000 seeds | See [clock-offset.md](clock-offset.md). | Fixed. |
| A hold ends 27 to 30 s into an outage | A relay died or a NAT rebound during a silence, so the last answer was 6 to 9 s older than the outage. | Fixed: hearing the peer extends the hold by up to 3 s. |
| Both ends stay held after two relays die | Each refresh of the bindings restarted their timeout, so the failure count never reached the value at which the third home server is tried. | Fixed. |
| Gaps of up to 1 s when Wi-Fi fails just after LTE returned or rebound | An unused link was proved only every 4 s, and 100 ms into a recovery. | Fixed: see [successive-faults.md](successive-faults.md). |
| Two of three frames are skipped on an idle path | A corrected clock offset raised every delay sample, which looked like a queue. | Fixed: a queue must show in the RTT too. |
| A silent receiver drops frames of 53 ms until its next renewal | A link had measured the pool through its radio's wake-up, so a round trip with the same wake-up counted as free of queues. | Fixed: a drop requests a check if the path has had a much shorter RTT. |
| A frame is delivered after 117 ms | The bounds had just widened to a slow path. A fast challenge with a stalled answer then tightened only one of them. | Fixed: on an established connection such a round trip cannot make frames look younger. |
| Every frame is dropped on a 78 ms path | 14 ms of error from asymmetry, the 16 ms margin and jitter exceed the deadline. | Inherent; counted as `gaps_beyond_clock_margin`. |

Four more findings were faults of the simulator: overlapping faults gave one address to two links;
a symmetric NAT once gave two hosts one port, which only the full scale showed;
a call that closed and reconnected at one instant counted as closed; and a callee whose caller had
just given up counted as an established call.

## Changes to the checkers

| Check | Change | Reason |
|---|---|---|
| `slow_resume` | Stricter: in fuzzed scenarios a path counts after 1 s instead of 5 s. | P2 has no exception for a recent fault. The 5 s remain only after a silent NAT rebind, and after a silent return during a silence. The design finds those with its proof interval, because a silent call must cost almost nothing. |
| `slow_recovery` | New: no stream is without audio for 5 s while a path exists. | `slow_resume` is off when several servers fail, and liveness was checked only after they had returned. |
| `stray_media` | Weaker: a stray packet does not start the 300 ms if a later packet reached the peer. | Seed 96277: a packet on a slow uplink met a paused relay, and the next one, 8 ms later on Wi-Fi, passed and was answered. The limit counts from the first unanswered media, and the sender had newer evidence. It stopped 288 ms after the next packet. |
| `call_stuck` | Weaker: frames that stalls and radio wake-ups can delay do not count. | Seed 23075: both radios take up to 250 ms to wake, so the first 350 ms of each short talkspurt are late on the only path. |
| `call_stuck` | Weaker: one longest loss burst at each end does not count. | Seed 1362: the only links each lose 8% in bursts of up to 150 ms, and the network dropped 28 of the only 54 frames. |
| `call_stuck` | Weaker: liveness starts 27 s instead of 20 s after a silent rebind. | Seed 123763: a phone with no session sends a keepalive every 20 to 25 s by design, and is unreachable until then. |
| `slow_resume`, `slow_recovery`, `call_stuck` | The exemption for the clock margin also counts the asymmetry of a crewmate's uplink, the relay's 2 ms and 1 ms of transmission time, and `slow_resume` applies it to the settled paths only. | Seed 31758: the lowest-RTT path went through a gateway, 27 ms asymmetric, and the checker knew only the two phones' own links. Seed 7201: a flapping link, up for 0.3 s, cancelled the exemption of the only lasting path. |
| `late_frame` | Weaker: the mean jitter counts toward the 30 ms of asymmetry. | Seed 8731: 25 ms of asymmetry and 10 ms of jitter per link made the fastest samples so far differ by 32 ms, and a frame came at 110.2 ms. This allows 2.5 ms on such links, and nothing with 4 ms of jitter. |
| `late_frame` | Weaker: the 10 s after a clock step count from the next contact. | Seed 2709: the step fell into an 11 s suspend of both phones, so no packet could reveal it. The design promises only to track drift. |

### Independent review of the weaker rules

A weaker rule stands only if the old one demanded what the design does not promise or nothing can do. With every weakening
switched off, 3 more of seeds 1..25,000 failed: 7201, 8731 and 22359.

| Change | Verdict | Evidence |
|---|---|---|
| `stray_media`, overtaken packets | **Reverted.** | It hid a product fault: the overtaken packet is unanswered media. `Lease::record_loss` has since fixed that, and seed 96277 passes the old rule. |
| `late_frame`, jitter | **Reverted. Seed 8731 fails.** | The path's directions differ by 25 ms, in base and in mean, so the deadline is promised to be exact. The estimate was 16.7 ms off after few samples, which a larger margin could cover. The rule also took the jitter of any link profile, for the whole run. |
| `late_frame`, step counted from the next contact | Stands. | Only drift is promised, and no packet can reveal a step during an outage. It also applies to `slow_resume` and `slow_recovery`. Seed 2709 now passes the old rule, so this is by reasoning. A test bounds it. |
| Margin of 17 ms, and the relay's 2 ms | Stand. | Seed 22359: frames take 82.0 ms, 1 ms more than the relayed base delay, and the offset is 13.1 ms off. With the 16 ms margin that is 111.1 ms. The change excuses dropped frames only, never late ones. |
| Settled paths only | Stands. | Seed 7201: the only lasting path takes 80 to 86 ms with 13.8 ms of offset error, and Wi-Fi is up for 0.3 s at a time. |
| A crewmate's asymmetry | Stands, **narrowed**. | The offset comes from all paths by design. The rule applied to any phone with a LAN, and to profiles that nobody near had. It now needs a third phone on the LAN, and takes only the links of those phones and the call's. |
| `call_stuck`: stalls, wake-ups, a loss burst | Stand. | Nothing can deliver a frame that the only link delays past its deadline or drops, and the allowance is half of such frames. Seeds 23075 and 1362 now pass the old rule, so this is by reasoning. |
| Liveness 27 s after a rebind | Stands. | Seed 123763: the restarted, idle callee sends its keepalive 24.2 s after the rebind, as designed, and the call connects 0.5 s later. |

Outside the simulator, `promise_check` allows a late frame the measured clock error between machines, and stray media the pause of
the relay that held it. Both stand. The expiry test of partial files now counts uptime, as the product does. No scenario became easier.

`wrong_file`, `duplicate_file`, `transfer_restarted` and `busy_loop` have no planted defect in `checker_test.cc`.

## `resume_ms`

It ends at the delivery after the longest gap in 10 s. Once a failover loses nothing, the longest gap
is a random loss seconds later, and the metric reports those seconds. It is kept as defined.
`gap_recovery_ms` starts at the gap itself, and is the figure to compare with 300 ms.
