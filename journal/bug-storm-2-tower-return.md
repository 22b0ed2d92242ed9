# Calls expired although the tower had returned

- **Found by:** The storm tester (a model).
- **Symptom:** After an outage of 29 s, the searches filled a tower of 300 kbit/s until the holds expired.
- **Cause:** The final search bypassed the pacer, and the hold left 6 s for the recovery of all phones. Pacing alone did
  not save the calls in the simulator.
- **Fix:** The final search takes tokens, with jitter, and probes only a link that is not heard. A peer that is heard
  again after 10 s of silence has 10 s to answer, once per hold. So has one whose hold ends while a
  link that has returned is overloaded.
- **Test:** `CaseTest` with `slow_tower_return.toml` and `crowded_tower_return.toml`.
- **Cost:** If only one direction returns, the end that hears it closes up to 10 s later. On a returned link that stays
  overloaded, a hold lasts up to 70 s.
