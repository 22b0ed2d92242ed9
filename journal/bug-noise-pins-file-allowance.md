# Scheduling noise held a crew's files at their allowance's floor

- **Found by:** the check of the promises on a busy machine.
- **Symptom:** Files beside calls fell from 500 to between 5 and 40 kB/s on idle links, until the voice ended.
- **Cause:** Each pair of delayed packets halved the link's allowance, although a lower rate did not shorten those delays.
- **Fix:** A sender that measures its path as noisy, or has seen a stall within 10 s, may send 150 kB/s whatever the allowance, except for 10 s after a move.
  With a heavy-tailed jitter of 3 ms, a group member's file has 0.32 of its simulated link instead of 0.24.
- **Rejected:** Ignoring the allowance gave 0.52. But the peak with radio stalls and a load of 0.25 then had 125 violations of P2, against 36 before and 25 with this fix.
- **Cost:** None measured.
- **Test:** `LinkRestrictionTest.CrewMembersFileKeepsItsRateThroughFrequentStalls`.
