# The check budget

## The problem

Checking 36 pairs as ICE does costs more than the voice that it protects, and nine streams in ten are silent.

## What was chosen

Only the active path and at most one direct standby per other kind of link are renewed. Relay bindings are challenged once. One
end leads and the other follows its choice of paths, so that a challenge, a response with a challenge, and one deferred packet
with all responses renew both directions of all paths: 7 packets for three paths, not 12.

Simulated, `peak_36_pairs --scale 0.1`, seed 1, no transfers, no gateways:

| | Check bits/s per connection end | Worst second of a link | Gap p99 / max |
|---|---|---|---|
| Budget | 698 | 11% | 60 / 60 |
| `checks_all_pairs` (every pair that is not pruned, every 2.5 s) | 9,146 | 79% | 1,260 / 1,560 |

## What failed

- One generous bucket (400 + 60 bytes/s per connection) with exemptions for any connection that had talked in the last 3 s. In the
  storm that was a quarter of all connections. The exemption now ends 400 ms after a talkspurt, or when a queue is measured.
- Searching for a vanished peer at once from silent connections. The peer announces itself when it attaches, so the search now
  starts after 2.5 s.
- Answering an urgent challenge over both relays. It doubled the replies exactly when links were full.
- A renewal every 4.2 s gave 744 bits/s. 4.35 s, with standby checks every 1.5 s instead of 1 s while talking, gave 698.

## One direct standby

With 36 pairs, the checks had grown to 763 bit/s per connection end once each dual-stack link was bound over both families. Over
half were renewals of three direct paths, one per kind of link. A relay lease on the same links needs no renewal per connection,
so the second direct standby is now kept only where no relay serves its links in time: 611 bit/s (`peak_36_pairs --scale 0.02`).
`stress_double_failure` did not change (24 seeds: p99 135 against 138 ms).
