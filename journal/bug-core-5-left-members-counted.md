# Members that had left counted towards the limit of 64

- **Found by:** The core tester (a model).
- **Symptom:** Nobody could be added to a group whose 63 members had all left.
- **Cause:** `GroupSession::add_member` counted every slot.
- **Fix:** It counts the members that have not left.
- **Test:** `GroupOutageTest.MembersThatLeftDoNotCountTowardsTheLimit`.
- **Cost:** None measured.
