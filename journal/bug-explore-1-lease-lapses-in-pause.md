# explore-1: a relay lease lapsed in a pause, and the next talkspurt lost its first frames

- **Found by** a reviewer (a model) of fuzz seed 3000064, which was listed as known-4.
- **Symptom.** After a working failover and a pause of 250 ms, six frames were not sent, although the link and both relays worked.
- **Cause.** A relay lease is shared by all local links. Copies from the failed link were lost, which suspends the lease after 300 ms unless a packet sent at least 60 ms after them is answered. The talkspurt ended 40 ms after the last copy, and nothing replaced its frames. Likewise, if the last feedback of a talkspurt was lost, the challenge that saves the lease waited for the pacer, for up to 4 s after a move.
- **Fix.** In both cases `CheckPolicy::plan_selected_check` sends an urgent challenge on the active path. The rules of the lease are unchanged.
- **Cost.** One more check at the end of such a talkspurt.
- **Tests.** Fuzz seeds 3000064 (first case) and 4000006 (second case), and `LeaseTest.ChallengeAtLossCheckTimeCancelsSuspension`.
