# core6-3: one member's hang-up interrupted every listener on a shared tower (partly fixed)

- **Found by:** the core tester (a model).
- **Symptom:** Gaps of 0.5 to 1 s for 16 to 24 members, on a link that their call filled to at most 30%.
- **Cause:** Every member replaced its key at once and sent it to all others, also if it was silent.
- **Fix:** A departure only marks the key as obsolete. A member replaces it before its next frame.
- **Test:** `FanOutTest.SilentMemberReplacesItsKeyWithItsNextFrame`.
- **Cost:** A listener that loses the packet with the key now misses the start of that talkspurt.
- **Open:** When a group opens, all pairs of members still connect at once.
- **Tried and undone:** Silent members spread their dials over 80 ms per pair, and a member's first frame started its
  remaining dials. That removed the gaps (4 of 4 runs, against 0 of 4). But on fast links, a member of 16 who spoke 2 s
  after the invitation lost 14 frames for 6 to 10 listeners, against none before, and 64 members would take 156 s to
  connect. The rate of dials has to follow the link's capacity.
