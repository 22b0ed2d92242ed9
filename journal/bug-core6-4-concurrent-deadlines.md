# core6-4: a two-party call's later and shorter deadline was undone

- **Found by:** the core tester (a model).
- **Symptom:** In an outage, alice set 400 ms, and then bob 40 ms. Afterwards bob got every frame later than 40 ms.
- **Cause:** Of concurrent changes, the longer won at equal revisions, and otherwise the end that had made more changes.
- **Fix:** Each end remembers its own changes, which distinguishes a concurrent change from the peer's echo. One end
  then sends the shorter deadline with a new revision, which earlier releases accept too. An end adopts a longer
  deadline only after its own change is acknowledged.
- **Test:** `DeadlineChangeTest.ShorterOfConcurrentChangesAppliesUntilTheNextChange`, `EchoOfAnEarlierChangeIsNotAConcurrentChange`,
  `UnacknowledgedChangeSurvivesAHigherRevision`, `LaterChangeAppliesAfterALostAcknowledgement`.
- **Cost:** One more call list after concurrent changes.
- **Limit:** If the end with the longer deadline has the higher revision, the other uses it between the acknowledgement and that list.
  One packet carries both, unless it lacks the room or answers a reply in a silent call.
