# Baseline

The baseline is commit `d6c43ce61aff978044fb2b5533b5e677080f2eb1`: the first version in which every part works together. Later speed work is
measured against it. Machine: 32 AMD EPYC vCPUs, Debian 12, shared with builds (load average 10 to 35).

## Lab: `make demo`

| Figure | Run 1 | Run 2 (load average 35) |
|---|---|---|
| Audio gaps of the six streams, ms | 0, 100, 20, 0, 20, 40 | 80, 40, 40, 20, 40, 40 |
| Late frames | 0 | 3 |
| Duplicate, reordered, misdelivered frames | 0 | 0 |
| Handshakes per connection | 1 | 1 |
| New call, from command to audio | 726 ms | 854 ms |
| 20 MB file | identical, 23.7 s | identical, 39.7 s |

Both runs are from commits a few minutes before that one. The lab's delay includes both UDP bridges, so a
descheduled process counts as a late frame.

## Simulated: `roamlink-sim run scenarios/peak_tower_failure.toml --scale 0.05`

Seed 1, 2,000 phones, 161 s of wall time.

| Metric | p50 | p99 | max |
|---|---|---|---|
| `audio_gap_ms` (232 streams) | 1,320 | 6,700 | 7,900 |
| `reattach_ms` | 1,201 | 9,120 | 10,645 |
| `call_setup_ms` | 8,054 | 10,842 | 11,443 |
| `registration_ms` | 356 | 1,023 | 2,562 |
| `redundancy_ms` | 210 | 1,359 | 2,501 |
| `check_link_share` | 0.62 | 1.36 | 1.36 |

`on_time_ratio` 0.587, `air_byte_ratio` 1.36, `check_bits_per_s` 633, 12.6 KB per connection. Violations: P1 31,
P2 771, none of P3 to P5.

The baseline works for a crew and collapses at the peak: checks alone exceed the capacity of the fallback links,
the queues fill, every path looks dead, and that starts more checks.
