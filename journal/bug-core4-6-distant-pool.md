# core4-6: with relays too slow for the deadline, a failover to a direct pair took seconds

- **Found by** the core tester (a model), in the lab with servers 25 to 35 ms from the Internet.
- **Symptom.** Calls were silent for 4 to 10 s if both ends lost Wi-Fi within 8 s after LTE had come up, or if one end lost Wi-Fi and the other LTE. A direct pair met the deadline throughout.
- **Cause.** Four rules assumed that a relay can stand in for a direct pair. Checks waited for spare capacity and for the pacer. Pairs of different kinds were not checked. Only independent direct pairs stayed leased as standbys. A silent connection did not announce a new link's reflexive addresses.
- **Fix.** `PathSelector::replaces_slow_relays` identifies a direct pair whose links have only relay paths that miss the deadline. Both ends check such a pair when it appears, and keep it as a standby. `may_have_slow_relays` lets the addresses be announced in silence.
- **Cost.** With a distant pool, up to three direct standbys are renewed instead of one. A link that measures a queue as its delay to the pool gets the same checks, so that a call may select a direct pair on a very slow link sooner (known-3).
- **Tests.** `DistantPoolTest` in `tests/sim/distant_pool_test.cc`.
- **Remainder.** See [explore-2](bug-explore-2-paced-independent-pair.md).
