# Control traffic and the reference's gap on the second call core

**Problem.** `peak_tower_failure` had a gap p99 of 360 to 720 ms at full scale, against a target of 60. Its load of 0.6 filled the fallback links to
about 90%, and in one region of six a surge built a queue of 20 to 50 ms. A stream with a base delay of 74 ms has 12 ms of slack, so that is enough.

**Method.** An instrumented simulator logged each datagram on a shared link with its cause, and each frame's plan and slack. Runs are at scale 0.0125, which is
one region. "Over 60" counts the streams that talk through the fault and lose more than 60 ms. Other work changed the core between the steps,
and one region that tips moves a count by 5, so only large differences mean something.

## Where the bytes went

Percent of the shared Wi-Fi's capacity from 31.5 to 34.5 s, seeds 5001 to 5004, before these changes:

| Uplink | | Downlink | |
|---|---|---|---|
| Link reports, of which overdue | 5.2, 1.0 | Flow reports | 9.2 |
| Bind requests | 3.6 | Bind responses and proof requests | 3.6 |
| Challenges, responses, keepalives, candidates | 6 | The same | 5 |
| Handshakes, certificates, registration | 1.9 | The same | 1.7 |
| Gateways' standby links | 1.7 | The same | 1.2 |
| Feedback and probes | 2.7 | Feedback | 1.7 |
| All control | 21.6 | All control | 22.4 |

No single cause dominates. After the changes, control is 18% on Wi-Fi, and 15% (uplink) and 19% (downlink) on the fallback network, which had 20% and 21%. The model's 5% is out of reach:
P1 needs a link report every 120 to 180 ms, and a dead relay is found only by its missing flow reports. **Most of the gain in the gap came from the causes below, not from bytes.**

## Causes of the worst gaps, and their rules

| Cause | Rule | Effect |
|---|---|---|
| A phone that preferred Wi-Fi did not notice the fault, and its file took 7% of the link in the surge | The failure of a standby makes the preferred link of a crew settle | With the next two rows: over 60 from 72 of 468 (16 seeds) to 28 of 348 (12 of them); on time from 0.9857 to 0.9883 |
| Every talking connection sought a direct path 600 ms after its move | A crew that is moving announces no candidates, punches no holes, retries keepalives through one relay, and sends feedback every 2 s | 3.5% of the fallback uplink. A device on its own still verifies a direct path at once. |
| Small items | One overdue report without a standby; rarer reports on a congested link; no repeats of a LAN's frames in relayed copies; exploration at 5 B/s per connection on a contended link | Not measured apart |
| A file's queue of 10 ms stopped a standby's copies for seconds, and a failover without copies costs 80 to 100 ms | Copies stop for a backlog above 10 ms, not for congestion | Elastic, 8 seeds: over 60 from 12 of 218 to 2 of 241. Half capacity: 0.897 and 0.904 on time. |
| A direct path on the standby link had no copy | The preferred link takes copies too | Removed the dispatchers' gaps of 100 to 180 ms, 7 of the worst 15 |
| A handover suspended an idle standby, which was proven only 100 ms later | The relay proves it before the suspension | Removed gaps of 160 to 200 ms; not measured apart |
| After a move, a suspect relay got a probe and no copy, and was asked only every 160 ms | Both economies need a present queue | Dead relay: from 8 gaps of 120 to 260 ms in 397 streams to 1 of 120 in 383 |
| Devices that failed over together took their own queue for a dead relay, and sent everything twice | Reports may be 60 ms late for 300 ms after a takeover. A standby with answered copies takes no second copy, and a relay keeps a copy off its primary's link. | `crew_fills_tower`, seed 1: longest gap from 680 to 620 (the relay's rule), 540 (the second copy) and 40 ms |
| One long queue congested all devices for exactly 20 s, after which all checked at once | The limit is spread from 13 to 20 s | `peak_two_party`, 4 seeds: gap p99 from 460 to 160 ms |
| A device with one call and one transfer is no crew, so its file was uncapped, and took up to 176% of a shared link | Two peers count as a crew for 60 s after a move or a backlog of 20 ms | `peak_two_party`: from 0.955 on time and a gap p99 of 1,620 ms (4 seeds) to 0.984 and 240 (6 seeds), together with the links' ceilings. Files get 1% of the spare capacity, as against 50%. |

A port mapping is no longer announced once the servers observe another public address. That ends the violation of P5 in fuzz seed 3060160.

## Results

`peak_tower_failure` at scale 0.0125, on seeds 5301 to 5312, on which nothing was tuned: gap p99 120 ms and maximum 180 (targets 60 and 300), span p99 200 (300), 0.9885 on time (0.988),
`call_setup_ms` p99 462 (420), `air_byte_ratio` 1.51 (1.6), and a greatest `check_link_share` of 0.16 (0.08). It was not run at full scale.

The other cases, on seeds 5101 to 5103 at scale 0.0125, and 0.005 for `peak_all_talking`. Each cell has the first core and then the second. With 60 to 450 samples, a p99 is one of the five worst.

| Case | Gap p99, ms | On time | `call_setup_ms` p99 |
|---|---|---|---|
| `peak_instant` | 140, 100 | 0.9858, 0.9889 | 666, 601 |
| `peak_small_cells` | 360, 100 | 0.9816, 0.9873 | 720, 644 |
| `peak_tower_returns` | 220, 80 | 0.9826, 0.9865 | 841, 503 |
| `peak_wifi_failure` | 160, 120 | 0.9893, 0.9922 | 681, 380 |
| `peak_two_party`; the second core on six seeds | 400, 240 | 0.9806, 0.9841 | |
| `peak_all_talking` | 100, **160** | 0.9925, 0.9930 | 979, 392 |
| `peak_36_pairs` | 80, 60 | 0.9922, 0.9923 | 589, **1,702** |
| `peak_36_pairs_loaded` | 5,120, 5,080 | 0.868, 0.921 | 5,901, 3,813 |

## What failed

| Attempt | Result |
|---|---|
| Deferring direct checks on every device that has moved | A call on its own no longer survived a failure of the pool 1.3 s after a move |
| No exploration on a contended link | A call under a busy tower would never open a direct pair. It is paced instead. |
| Copies on any standby, whatever its queue | Over 60 fell from 48 to 16 of about 380, as with the backlog's limit, which also protects an overloaded link |
| Copies through a second relay behind any queue below 20 ms | Copies rose from 8 to 17% of a link as its queue grew, and one region tipped |
| One certificate request per attempt on a device with one link | A dead server delayed the setup by 42 ms. Only devices with two links halve their requests. |
| Capping the files of every device with calls while its link is congested | `peak_two_party` had 0.986, but a file starved beside one call on a link with stalls |
| Rarer link reports for calls with a long deadline | With 70 ms of jitter, the relay suspended the listener |

**A wrong guess:** that the reports could be cut to the model's share. Requesting link reports 40 to 60 ms later saved less than a tenth of them.

## Open

- **A dead relay decides the p99.** It hits 1.7% of the streams and costs up to 180 ms: the request interval, a round trip, and a proof at the second relay, because the
  handover has used up P1's 300 ms. Only steady copies through a second relay would hide it. They would cover about half of those streams, and need a new argument for P1.
- The two slow call setups that were traced in the reference had a one-way delay above 80 ms. In the slowest of `peak_36_pairs`, the callee's deadline margin stayed near 40 ms for 2 s.
- `peak_36_pairs_loaded` still builds queues of 150 ms. Bind responses alone take 14% of its Wi-Fi downlink.
- A file can still build a queue of 20 ms, which stops the standbys' copies for about 2 s.
- Checks cost about 640 bit/s per connection end, against 200.
