# `set_deadline` on an incoming group call lost against an older change

- **Found by:** The second core tester (a model).
- **Symptom:** A joiner that set 100 ms got frames after 181 ms, because another member had set 500 ms before.
- **Cause:** Changes were ordered by their count at each end, also while the two had no call, and the longer won a tie.
- **Fix:** Changes while a member is not connected count as one, and are issued again when it connects. A joiner's then
  follows all earlier ones. Of two changes that neither end could order, the shorter wins, so that no frame is late.
- **Test:** `GroupOutageTest.ChangeOfAJoinerFollowsEarlierChanges`, `ShorterOfTheChangesDuringAHoldWins`.
- **Cost:** A raise during a hold loses against a lower value that the other member has set in the same hold.
