# The three failures at scale, with each defence off

Simulated, `peak_tower_failure --scale 0.2`, seed 1, no transfers, no gateways, with `--set tuning.NAME=true`.

| Run | Gap p99 | On time | Reattach p99 | Redundancy p99 | Checks in the worst second | P1 violations |
|---|---|---|---|---|---|---|
| All defences on | 120 | 0.982 | 375 | 971 | 41% | 0 |
| `waits_for_registry` | 1,100 | 0.953 | 1,344 | 11,567 | 62% | 0 |
| and `uses_naive_registry_client` | 960 | 0.948 | 1,608 | 11,567 | 68% | 0 |
| `checks_all_pairs` | 4,560 | 0.672 | 3,340 | 1,112 | 79% | 4 |
| `skips_leases` | 2,640 | 0.934 | 1,845 | 9,954 | 50% | 65,899 |

At this scale, 30 servers are far from their limit, so the registry's own collapse does not show; the cost of waiting for it is the
extra round trips and lookups. The collapse of the servers under naive clients is in [registry-overload.md](registry-overload.md).
Without leases, 5,320 datagrams of media went to an address that another phone had taken over, past the promised limit.

## Again, with transfers and gateways

The same command, after the work in [overload.md](overload.md) and [crew-gateway.md](crew-gateway.md).

| Run | Gap p99 | On time | Reattach p99 | Redundancy p99 | Checks in the worst second | P1 violations |
|---|---|---|---|---|---|---|
| All defences on | 80 | 0.980 | 364 | 971 | 42% | 0 |
| `waits_for_registry` | 100 | 0.961 | 967 | 11,567 | 46% | 0 |
| `checks_all_pairs` | 7,400 | 0.596 | 5,171 | 1,256 | 98% | 0 |
| `skips_leases` | 360 | 0.966 | 416 | 10,424 | 47% | 63,701 |

Without leases, 4,394 of the violations are media sent to an address that another phone had taken over.
