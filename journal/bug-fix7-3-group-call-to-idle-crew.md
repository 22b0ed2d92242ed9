# fix7-3: a group call to an idle crew fails after their NAT has rebound

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** `roamlink call bob carol` ends after 10 s, while `call bob` connects after about 20 s.
- **Cause:** The fix of known-8 left out group calls, which repeat their invitations, but the command ends when every
  first invitation has failed.
- **Fix:** Until a group has connected, its first invitations wait like a call to one phone, and their members stay
  `connecting`.
- **Test:** `GroupInvitationTest.WaitsForTheKeepaliveOfAMemberThatVanished` and `tests/lab/test_group_call_to_idle_crew.py`.
- **Cost:** A first member that has just crashed or lost its network is `disconnected` after up to 30 s instead of 10 s.
