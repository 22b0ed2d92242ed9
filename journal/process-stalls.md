# Process stalls

## Problem

A process that is descheduled, or busy, finds its timeouts expired while their answers wait in its sockets.
It then marks paths overdue, searches, reports holds, and takes the wait for a queue in the network. One
process with 3,000 silent calls raised `CallHeld` 2,866 times while its core was busy with files.

The simulator's `stall` fault queues datagrams and resumes in the worst order, timers first.

## Options

| Option | Verdict |
|---|---|
| Read the sockets before the timers | Not enough. Every packet updates its connection's selection, which applies the timeouts, and an application's thread may enter first. |
| Replay the queued datagrams with their arrival time as `now` | Rejected without a run. Leases would be checked in the past, and a challenge in a reply would be overdue when it is sent. |
| A second clock, `InputClock`, for conclusions from silence, and kernel timestamps for delay samples | Chosen. Leases and deadlines keep the true time. A late `advance` starts the catch-up without timestamps too. |

## Result

`peak_elastic` at scale 0.025, seed 1, without its faults, with four stalls 2 s apart. Before / after:

| Stalled | Stall, ms | Holds | On time | Check bytes, MB |
|---|---|---|---|---|
| Nobody | | 0 / 0 | 0.9964 / 0.9964 | 4.34 / 4.34 |
| 30% of the crews' phones | 50 | 0 / 0 | 0.9960 / 0.9959 | 4.48 / 4.43 |
| | 200 | 0 / 0 | 0.9909 / 0.9918 | 5.80 / 5.47 |
| | 500 | 11 / 0 | 0.9823 / 0.9854 | 7.54 / 7.15 |
| All dispatchers | 50 | 0 / 0 | 0.9721 / 0.9817 | 4.59 / 4.49 |
| | 200 | 0 / 0 | 0.9858 / 0.9852 | 4.97 / 4.80 |
| | 500 | 0 / 0 | 0.9762 / 0.9763 | 5.82 / 5.67 |

```sh
roamlink-sim run scenarios/peak_elastic.toml --scale 0.025 \
    --set faults.tower.start_s=42.1 --set faults.server.start_s=42.1 \
    --set "faults.stall={type='stall', population='dispatcher', start_s=[30,30.5], duration_s=0.05, repeat_count=4, period_s=2}"
```

- Most of the extra checks remain. A peer cannot tell a stalled process from a failed path, and searches.
- The loss after the dispatchers' stalls of 50 ms comes from files: without them the ratio is 0.9984, with or
  without stalls. Transfers still measure their delays at the time of reading.
- The run with 3,000 calls on real sockets was not repeated. Answers that overflow a socket's buffer are still lost.
