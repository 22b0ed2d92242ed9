# A command between a crash of `up` and its restart left the group call for good

- **Found by:** The API tester (a model).
- **Symptom:** After `doctor`, the restarted `up` was never invited.
- **Cause:** The command's Endpoint declined the owner's redial, and every decline was final. The same held for `send` and
  `call`, and for the CLI's own hang-up after the owner's hold had ended.
- **Fix:** A decline can be temporary. Every Endpoint of the CLI but that of `up` declines in that way, also when it closes, and the
  owner keeps redialing. When the owner is lost, the CLI disconnects from the group without leaving it.
- **Test:** `GroupOutageTest.ToolThatDeclinesOrClosesKeepsTheInvitation` and `MemberThatDisconnectsIsInvitedAgain`,
  `test_command_between_a_crash_and_the_restart_keeps_the_invitation`, `test_member_returns_after_the_owner_was_out_of_reach`.
- **Cost:** A redial every 8 s while such a command runs.
