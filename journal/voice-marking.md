# Marking voice with DSCP EF

**Problem.** Every packet with frames was marked EF, and checks were not. Behind a router that drops EF, the
checks kept the path valid and no frame ever arrived, with no event. The filter hits both directions: the
peer's own link passes EF, and its frames die at this phone's router.

| Option | Result |
|---|---|
| Never mark | Works everywhere, and gives up the Wi-Fi priority queue. Its gain is unmeasured: the lab has no WMM. |
| `SO_PRIORITY` 256 to 263, which selects the queue without DSCP | Not built: it needs `CAP_NET_ADMIN`. |
| Test each link against a server | Not built: it misses the filter at the far end of a direct path. |
| Mark, and stop on loss | Not built: every call behind a filter would start with a gap, and congestion would end marking just when it helps. |
| **Mark per destination, while a marked STUN request is answered** | Chosen. |

Servers already answer STUN. A phone answers only an address that gets its call traffic, so it stays invisible
to a scan. The probe is 48 bytes and its answer 60, every 2 s of speech. The simulator does not include them.

A policer passes probes again as soon as voice is unmarked, so the wait after a failure grows fourfold and
never shrinks. A policer that drops only a small share is found slowly, since two probes in a row must be lost.

In `tests/lab/test_voice_marking.py`, no marked frame is ever sent towards a filter that exists from the start.
