# fix19-5: the first talkspurt after a departure waited behind the new key

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** A speaker with 330 kbit/s and 16 listeners talked 4 s after a member had left. The gaps were up to 740 ms.
- **Cause:** Since the fix of core6-3, a silent member sent its new key, one packet per listener, just before its next frame.
- **Fix:** It replaces the key at a random time within 20 ms per pair of members, or before an earlier frame. The group's
  total rate of updates thus does not grow with its size.
- **Test:** `FanOutTest.SilentMembersSpreadTheirKeyReplacements`. The tester's case passes in 3 of 3 runs.
- **Cost:** Silent members send their keys again. In the three hang-up cases of core6-3, the longest gap is 21 ms, against 24 ms without a hang-up.
- **Limit:** A talkspurt that starts before that time still follows the key's packets.
