# CI on 8 cores

The checks were written for 32 cores, and must now finish within 90 minutes on 8. No test was removed or loosened.

| Cost | Measurement | Change |
|---|---|---|
| The Python tests had three cores each, so 8 cores gave three workers | They wait for 5,600 s in all, and the known issues for 2,400 s. A lab test uses 0.18 cores on average | One worker per core: 15 and 6 minutes |
| clang-tidy 19 matches every declaration of the system headers | Three files took 5.7, 12 and 45 s; with version 22 they take 1.7, 4.7 and 6.7 s | Debian's version 22, with the same checks: about 40 CPU minutes for all files |
| The slowest test under AddressSanitizer | 382 s beside other load, of CTest's 600 | That preset ends a hanging test after 1,200 s |

With warm caches and other load, `.ci/run` took 45 minutes. Cold compilations add, in CPU minutes, 37 (release), 57 (AddressSanitizer), 40 (clang-tidy) and 18 (phone), and the aarch64 and ThreadSanitizer builds.
A whole cold run was not timed.

## Intermittent tests

One passing run says little: tests that fail in a third of their runs passed the first. Repeats and full runs found six.

| Test | Failures | Bug |
|---|---|---|
| `test_call_continues_through_a_distant_relay` | 6 of 16 | switch-9, fixed |
| `test_standby_gateway_replaces_a_slow_downlink` | 5 of 16 | core10-8, fixed |
| `test_first_second_is_delivered_through_distant_relays` | 5 of 32 | switch-10, open |
| `test_no_frame_is_lost_after_the_failover[45]` | 1 of 19 | fix32-4, open |
| `test_relay_crash_costs_at_most_300_ms` | 2 of 42 | switch-11, open |
| `test_map_is_downloaded_over_a_lossy_link` | 1 of 2 full runs that finished with the larger map | fix33-5, open |

The other real-time tests have run too few times to exclude rates of several percent.

## A revert can fail the seed gate

The gate refuses a `ranges.toml` that lacks a range or a seed of any ancestor commit. A commit that adds one, followed by its revert, therefore fails every shard.
