# api6-3: a declined call to a group's owner replaced `--output` and did not exit

- **Found by:** a tester of the commands (a model).
- **Symptom:** After `call_closed`, the command kept recording the group.
- **Cause:** A merged group with unlisted members counted as a connection, and kept the command alive.
- **Fix:** Such a group is heard only once the command's own call has connected, and is released when that ends.
  A tester of the fix (a model) showed that a refusal, or the member list, can follow the connection. So the list triggers the
  checks again, and `--output` omits other calls for the first second unless the peer has sent a frame.
- **Test:** `test_declined_call_to_the_owner_exits_and_keeps_the_output` and
  `test_failed_group_call_beside_another_group_keeps_the_output`.
