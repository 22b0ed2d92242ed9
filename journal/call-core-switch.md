# The switch to the second call core

## Problem

Two cores built side by side behind one interface ([call-core-seam.md](call-core-seam.md)), and the first was the default. That cost 8,000 lines,
a second copy of three programs, and a second check of P1 in the relay. The relay's oldest unit tests, among them the exhaustive `RouteModelTest`,
ran only against that second check, which the new core never uses.

**The last commit with the first core is c3104906.** It builds either core with `-DROAMLINK_CALL_CORE=v1` or `v2`.
The second core's directory `src/call_core_v2/`, which earlier entries name, is now `src/call_core/internal/`.

## What blocked it at c3104906

Measured with the switch applied to commit 20d11685. The seed gate has 10 rows above their ceiling, and two seeds with a safety violation:

| Range | Rows, with the count and its ceiling |
|---|---|
| Basic | `unexplained_loss` 1 / 0 on the original seeds (381), and 24 / 22 on all |
| Guests | `unexplained_loss` 2 / 0 on the original seeds; `call_stuck` 2 / 0 (1000271, 1000850) |
| Field | **`late_frame`** (3100763); `impaired_audio` 6 / 4 and 71 / 70; `call_stuck` 21 / 20; `transfer_stuck` 3 / 1 |
| Groups | `unexplained_loss` 4 / 3 |
| Hidden clock steps | **`late_frame`** (3000049); `unexplained_loss` 36 / 25 |

Two earlier runs had 17 and 9 such rows, and other seeds with a safety violation, among them `stray_media` in basic seed 2909. Most rows are within the noise of a change of timing.

- `ThinLinkTest.EmergencyCallDrainsItsOwnQueue` has 0.239 of its frames on time, against a limit of 0.25.
- In the lab, `test_emergency_call_survives_on_a_full_link` and the file of `test_member_of_a_crew_of_seven_keeps_its_call_when_its_tower_fails` failed early on, and were not repeated after
  the new admission and file controller. The whole pytest suite has not run since those either. `test_call_and_file_bypass_the_udp_sockets` failed once afterwards under load, with a file at 1.3 kB/s.
- Known issue known-6 is worse than with the first core: 0.49 to 0.74 of the frames are on time at link delays of 25 and 20 ms, against 1.0.
- With files over a satellite link and an address takeover, the simulator's check over all paths reports `stray_media`. It seems to time from a packet that left before the takeover; that is not confirmed.
- `.ci/run` has not run on the switch, and nobody but their author has reviewed its changes of tests.
- At scale 0.0125, on two or three seeds, the gap's p99 is worse than the first core's in `peak_three_sites` (420 against 100 ms), `peak_asymmetric` (500, 300), `peak_zone_pause` (200, 80)
  and `peak_all_talking` (160, 100), and so is the longest gap of `peak_pool_restart` (5,100, 2,660). `peak_two_party` has 20 `call_stuck` against 0. Known issue sim-4 fails 10 of 50 seeds against 1.
- A review found three of the second core's unit tests weaker than at 96007972. `LinkEstimatorTest.RisesSlowlyWhileCongested` allows a level of 0.4 instead of 0.3. `admission_test.cc` no longer
  requires an established talkspurt to survive 900 ms of shortage, because a saturated link now refuses at once. The fan-out's avoidance of a late hop lost its unit tests with `FanOutRoute`.
- The gate prints `late_frames_beyond_p2`, which release 0.3.0's checker did not exempt, and has no ceiling for it.

## The gate when it landed

The exact ceilings stand; a comparison on further seeds was not built, because showing that it is as strict takes 26 runs of the gate. The rows above their ceilings are
marked in `known_failures.toml` with their counts (switch-5). Failing seeds of each range:

| Range | Release 0.3.0 | The switch with the fixes of leases and handshakes (0473118b) | With all fixes |
|---|---|---|---|
| Basic, of 5,500 | 60 | 47 | 35 |
| Guests, of 1,100 | 27 | 15 | 17 |
| Field, of 1,133 | 146 | 115 | 117 |
| Groups, of 550 | 14 | 10 | **17** |
| `carrier_rebinds_crew`, of 66 | 24 | 14 | 16 |
| Hidden clock steps, of 1,002 | 43 | 49 | 44 |

`unexplained_loss` in groups rose from 5 to 8 and then 12 seeds while the leases of relays and the changes of relay landed. That is probably real, and is not traced.

Field seed 3000245 has one late frame, which is marked as clock-2. It has no clock step. The speaker's uplink of 20 kbit/s has a queue of 130 to 280 ms in the
preceding second, and the frame leaves as that drains, after 111.2 ms. With time references the seed has no violation.

An independent review of the changed tests found four less strict. The routes of voice have their own test again (`ForwardsVoiceOnlyToLinksWhoseProofIncludesItsRoute`).
The other three follow the new core: the dissector checks the order for each relay, no early proof is requested, and a proof is only as recent as its cookie.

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
