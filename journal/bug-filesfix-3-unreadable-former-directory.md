# filesfix-3: unreadable former directory

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** A transfer failed forever if the former receive directory was on a failed disk.
- **Cause:** The fix of files-18 never gave the old path up.
- **Fix:** The second failure to read it counts the bytes as lost, without deleting them.
- **Test:** `ReceiverStorageTest.SendingAgainGivesUpAFormerDirectoryThatStaysUnreadable`.
- **Cost:** One failed attempt.
