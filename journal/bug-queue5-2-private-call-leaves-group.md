# queue5-2: a private call to a group's owner made `up` leave the group

- **Found by:** a tester of the commands (a model), by reading the code.
- **Symptom:** After `call OWNER` ended, the device had left the group that its `up` had answered.
- **Cause:** The command merges every call from a listed peer, and its hang-up closed them all.
- **Fix:** A merged group with unlisted members returns to `up` at the hang-up.
- **Test:** `test_private_call_to_the_owner_does_not_leave_its_group`.
