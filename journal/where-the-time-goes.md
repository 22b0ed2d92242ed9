# Where the time goes in the peak

## The question

In `peak_tower_failure` at full scale, the p99 of the talking streams' gaps is 520 to 700 ms. The limit is 40 ms: the p99 of a model's oracle, which knows each failure at once.
Do the slowest 1% wait for the detection of the failure, for a CPU, or in the queue of a shared link, and what fills that queue?

One region has about 30 such streams, and its worst queue decides their gaps. Only the 60 failing regions of the full scale give a p99, and they take about four minutes on 32 cores.

```
roamlink-sim run scenarios/peak_tower_failure.toml --seed 880101 --breakdown
```
