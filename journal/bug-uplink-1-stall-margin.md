# Uploads made another phone's call late

- **Found by:** the uplink tester (a model).
- **Symptom:** With three uploads on a shared uplink with delay spikes, a call delivered 19 to 28% of its frames.
- **Cause:** Files held up to 60 ms of queue to bridge radio stalls unless their own device talked, and their growth rose with the
  square of that threshold.
- **Fix:** The stall margin is removed, and the speedup is at most 4. A margin of 10 ms was tried: with 30 ms of jitter it left
  78% of the frames on time, against 90% without.
- **Test:** `FileRateTest.YieldsToAnotherPhonesCallOnALinkWithStalls` (0.58 to 0.64 on time before).
- **Cost:** Four simulated uploads on a link with stalls use 0.81 of it, against 0.92. A radio that delivers in bursts is used
  much less; `extra_queue_delay` still trades calls for that.
