# A recovery left paths on the standby's links untried

- **Found by:** a reviewer of changed tests (a model).
- **Symptom:** With seven paths on one pair of links, two got no copy in the first ten frames. The test had been changed to
  spread its paths over three pairs.
- **Cause:** A frame has one copy on each pair of links, and the standby took every second turn.
- **Fix:** If alternating would leave a path untried, the standby takes one turn per round.
- **Test:** `RecoveryTriesEveryPathWithinTenFrames`, with all 128 groupings of its eight paths, which include both earlier ones.
