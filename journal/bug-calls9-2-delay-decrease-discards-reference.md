# calls9-2: a decrease of the delay discarded the peer's time reference

- **Found by:** An independent test of two-party calls (a model).
- **Symptom:** After an uplink's delay fell from 140 to 120 ms, frames were late for up to 3 s.
- **Cause:** A packet that is faster than its route may show a clock step. That erased the peer's reference, and the symmetric estimate applied until the next report.
- **Fix:** A suspected step or a conflict keeps the peer's reading. Until the next report, which the next challenge requests, the lower of two offsets counts:
  the one by the references, and the one by the connection's packets.
- **Rejected on paper:** Trusting the reference until a packet contradicts it. A real step would then make frames late until the peer's next reference.
- **Test:** `DeadlineTest.DecreaseOfTheDelayKeepsTheReferences`. `HiddenStepBesideReferencesMakesNoFrameLateAndIsNoConflict` guards the other case.
