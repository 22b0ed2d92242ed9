# Failover to a link that came up in silence took 400 ms

- **Found by:** The calls tester (a model).
- **Symptom:** The speaker had no route to the link.
- **Cause:** A new link was not announced to silent peers while an older one seemed to work.
- **Fix:** It is announced, at the pace of upkeep, if the peer has no route to it.
- **Test:** `PathRecoveryTest.SilentPeerLearnsOfANewLinkWithinASecond`.
- **Cost:** One exchange per silent connection and new link.
