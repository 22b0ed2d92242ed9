# core6-3: one member's hang-up interrupted every listener on a shared tower (partly fixed)

- **Found by:** the core tester (a model).
- **Symptom:** Gaps of 0.5 to 1 s for 16 to 24 members, on a link that their call filled to at most 30%.
- **Cause:** Every member replaced its key at once and sent it to all others, also if it was silent.
- **Fix:** A departure only marks the key as obsolete. A member replaces it before its next frame.
- **Test:** `FanOutTest.SilentMemberReplacesItsKeyWithItsNextFrame`.
- **Cost:** A listener that loses the packet with the key now misses the start of that talkspurt.
- **Open:** When a group opens, all pairs of members still connect at once.
