# api5-9: `--input` played while every member had declined

- **Found by:** a tester of the commands (a model).
- **Symptom:** Members that joined later heard only its end, and `call` exited with 0.
- **Cause:** A refusal follows the connection, which had started the input and `--duration`.
- **Fix:** That of api5-1.
- **Test:** `test_input_waits_for_a_member_that_has_declined`.
