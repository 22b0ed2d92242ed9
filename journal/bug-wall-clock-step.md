# A step of the wall clock falsified arrival times

- **Found by:** a tester who read the code (a model). It was never seen in a run.
- **Symptom:** After a backward step, fresh datagrams could look older by the step, which the clock offset takes for a faster path. After
  a forward step, a busy registry shed the requests in its socket.
- **Cause:** A thread that was preempted while it compared the clocks kept the old offset. The registry subtracted timestamps from the wall
  clock without any check.
- **Fix:** `WallClockConverter` keeps bounds of the offset, so a preempted comparison can only make an arrival look later. The registry uses it too.
- **Test:** `WallClockConverterTest`.
- **Cost:** None.
