# api6-1: a private call to a group's owner, without `up`, left the group

- **Found by:** a tester of the commands (a model).
- **Symptom:** The next `up` was not invited.
- **Cause:** With no `up` to take the merged group back, the hang-up closed it, which stores a departure.
- **Fix:** The command disconnects from such a group, and from one whose member list has not arrived.
- **Test:** `test_private_call_without_up_does_not_leave_the_group` and `test_hang_up_before_the_member_list_does_not_leave_the_group`.
