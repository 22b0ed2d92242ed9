# `set_deadline` on a group call was lost

- **Found by:** The groups tester (a model).
- **Symptom:** After another member restarted, frames were delivered late, or not at all.
- **Cause:** The deadline lived in the call between two members, and a new call had the caller's.
- **Fix:** Each member keeps the latest change of the pair with its revision, and applies it to every later call. A
  device applies its own setting to members that join.
- **Test:** `GroupOutageTest.DeadlineOutlivesTheRestartOfAnotherMember` and `LatestDeadlineOfAPairOutlivesItsCall`.
- **Cost:** None measured.
