# core3-6: `call` took a temporary decline as final

- **Found by:** The core tester (a model).
- **Symptom:** A member ran `call` or `send` without `up` when it was invited. The owner's `call` exited with 1, at once
  if no other member was connected, and otherwise although the member had joined later.
- **Cause:** `Conversation` did not wait for a member that was `disconnected` with the reason `declined`, and the command
  kept every failure.
- **Fix:** The call waits for such a member as for one that restarts. Its connection cancels the failure.
- **Test:** `tests/cli/test_temporary_decline.py`.
- **Cost:** If all members decline in this way and none starts `up`, the call fails after 25 s instead of at once.
