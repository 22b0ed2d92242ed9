# Steady copies on a standby link

**Problem.** Every frame also took an idle standby link. A group's speaker on clean Wi-Fi then sent more than a plain SRTP stream per listener, which failed
`test_group_call_crosses_real_relays` (1.46 against a limit of 1; switch-3). A two-party call sent 2.35 times SRTP's bytes, against a limit of 1.35 (switch-4).

**Options.** These are simulated runs of `clean_wifi_failure.toml`, in which Wi-Fi fails at both ends of 50 calls; one seed each.

| Primary | Policy | Bytes over SRTP | Gap in ms: mean / max |
|---|---|---|---|
| Relayed | Always copy | 2.13 | 0 / 0 |
| Relayed | **No copy if a retransmission is in time** | 1.13 | 4.8 / 20 |
| Direct | **Always copy** | 2.35 | 1.2 / 40 |
| Direct | No copy | 1.16 | 33 / 200 |
| Direct | No copy, and feedback every 40 ms | 1.38 | 11 / 100 |

**Decision.** A relayed primary has a report every 40 ms anyway, so it needs copies only if it loses over 1%, its frames are late, or that interval and both paths'
delays exceed the deadline. The paths of the peak scenarios are too slow for that, and keep most of their copies.

A direct primary keeps its copies. The last row is commit 2c3a95d8, which the next one reverts. It missed both the byte limit and the gap of 20 ms, also in the lab
(1.37 to 1.85; at most 100 ms). It failed one unit test and three simulator tests, among them that of a listener whose Wi-Fi holds packets.

**Not tried.** Feedback inside the frames of a two-way call, which would remove most of its bytes.
