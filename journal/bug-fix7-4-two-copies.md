# fix7-4: two commands on copies of a state directory left the online phone unreachable

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** After two overlapping commands, or a killed one and another, calls to the idle phone failed.
- **Cause:** The fix of poolfix-2 kept one displaced address, which the second command overwrote.
- **Fix:** A relay keeps the last eight, and asks all of them for a proof.
- **Test:** `RelayServerTest.AsksEveryDisplacedAddressForAProofWhenASecondCloneStops`.
- **Cost:** Up to eight addresses per binding, for 60 s.
