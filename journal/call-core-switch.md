# The switch to the second call core

## Problem

Two cores built side by side behind one interface ([call-core-seam.md](call-core-seam.md)), and the first was the default. That cost 8,000 lines,
a second copy of three programs, and a second check of P1 in the relay. The relay's oldest unit tests, among them the exhaustive `RouteModelTest`,
ran only against that second check, which the new core never uses.

**The last commit with the first core is LAST_V1_COMMIT.** It builds either core with `-DROAMLINK_CALL_CORE=v1` or `v2`.
The second core's directory `src/call_core_v2/`, which earlier entries name, is now `src/call_core/internal/`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| A bind request without feature bit 0 | The relay drops it. No release has sent one in wire version 4. | Forwarding without trailers keeps two checks of P1. Trailers regardless of the bit would use a feature that one end has not listed. |
| Classes 6 and 7 of forward requests, which the design removes | Kept: a relay sends them to another for a fan-out. | |
| Payload flags of the first core | Unused bits, sent as 0. | Renumbering changes packet sizes, and with them every seeded result. |
| `DelayEstimator` | Kept for the timeouts of file paths, without its other estimates. | |
| `FileRateController`, and the clock without its stricter rules | Deleted; only the first core used them. | |
| Shares (`link/link_allocator.h`) | Kept as the unit between the core and the bitrate. | A scale from 0 to 1 rounds frame sizes differently. |
| `Tuning::starts_low`, `kSparseCopies` | Removed, because they had no effect any more. | |

The aim of the third and fifth rows was that a simulation gives the same result before and after the deletion, so that measurements of the second core carry over.
It did for 334 fuzz seeds of four ranges and a small `peak_elastic`, compared before the file controller and the clock rules were deleted.

## Tests

| Test | Change |
|---|---|
| The first core's unit tests | Deleted. Leases are covered by `UnansweredMediaTest`, `ConnectionLeaseTest` and `PathSetTest`, budgets by `LinkEstimatorTest` and `ElasticCallTest`, copies by `SelectPathsTest`. One slow peer among several had no other test, and is now `QueueToOnePeerSparesTheOtherPeers`. |
| `RelayServerTest`, `RelayClientTest`, `RouteModelTest` | Their bindings list bit 0, their packets differ, and the client answers trailers. A proof has one byte more. |
| Five tests of a recent proof | It was recent for 150 ms from its arrival, or 300 ms from its cookie. Now only the cookie counts, so a requested proof on a link with an RTT of 600 ms is no longer recent. |
| `P1FiresIfARelayForwardsForTheOneRoundTripBeforeAProof` | Uses a move instead of a NAT rebind, after which there is no unproven bind request any more. |
| `test_dissector_names_every_datagram` | Expects flow packets and reports. |

## Findings

- **`doctor` missed loss at the peer.** A relayed path counted its packets from flow reports, which cover only the speaker's uplink. It now counts them from the peer's feedback.
- **The second core is more sensitive to a starved CPU.** With the pytest suite in the idle scheduling class at a load average of 70 on 32 cores, 76 of 1,182 tests failed.
  On cores of their own, and a few commits later, 3 of those 76 did. In 41, a file beside a call took over 60 s, and in 19 a call did not become direct within 20 s. The probable cause is that
  the lab's emulator then delays packets, which counts as contention for 60 s. The first core was not run under the same conditions.
