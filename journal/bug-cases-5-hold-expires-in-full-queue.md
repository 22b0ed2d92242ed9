# cases-5: a hold expired while a returned tower dropped every proof

- **Found by:** A model that ran `cases/crowded_tower_return.toml` with more seeds.
- **Symptom:** In 4 of 30 seeds, a call closed with `hold_expired` after an outage of 29 s.
- **Cause:** A hold is extended while the returned link has a queueing delay. A phone whose only sample preceded the queue, and whose later requests all timed out, saw none.
- **Fix:** A returned link that is heard, but whose binding requests time out, counts as overloaded. Remembering more unanswered requests did not help.
- **Test:** `TowerReturnTest.HoldOutlastsAQueueThatDropsEveryProof`.
- **Cost:** If the pool fails after a link has returned, a call to a lost peer can be held for up to 70 s.
