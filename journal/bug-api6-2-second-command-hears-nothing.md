# api6-2: a second `call` to a group's owner never heard her

- **Found by:** a tester of the commands (a model).
- **Symptom:** It recorded silence, also after the first command had exited.
- **Cause:** The owner sends only on her group, which the first command had merged and then returned to the silent `up`.
- **Fix:** Every command that lists the owner gets the group's frames, and a released group goes to such a command first.
- **Test:** `test_second_command_hears_the_owner`, and `test_second_command_hears_a_two_party_caller` for a merged two-party call.
