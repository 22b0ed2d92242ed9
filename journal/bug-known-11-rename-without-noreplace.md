# known-11: rename without noreplace

- **Found by:** a review of the promises (a model).
- **Symptom:** Without `RENAME_NOREPLACE`, a received file could replace one that another program
  had just created.
- **Cause:** The fallback was a plain rename.
- **Fix:** The fallback is a hard link, which refuses an existing name, and an unlink. Without links
  either, the check and the rename hold `flock` on the directory, which excludes other Endpoints.
- **Remainder:** There, a program that takes no lock can still lose the race. The only exclusive operation
  left is `O_EXCL`. A placeholder made with it would show an empty file under the final name, at every
  delivery and for good after a crash, and a consumer that reads and deletes it would lose the real one.
- **Test:** `PosixStorageTest.NeverOverwritesANewEntryWithoutRenameFlags`,
  `TwoReceiversNeverTakeOneNameWithoutRenameFlagsAndLinks`.
- **Cost:** None.
- **In 0.4.0:** A limit; see [receive-directory.md](receive-directory.md).

## A failed attempt: the placeholder

A Python model of both deliveries ran on exFAT through FUSE, 1,000 times for each cell. The other program started within 0.3 ms of the delivery.

| Delivery | A program that creates the name with `O_EXCL` | A consumer that polls, reads and deletes the name |
|---|---|---|
| Check, then rename (the product) | 142 of its files lost | No loss |
| Placeholder, then rename | No loss | 776 empty files read, 712 received files lost |

The placeholder trades the loss of a file that must get the same name in the same instant for the loss of delivered files in plain use.

No other sequence works. The file system has three operations that create a name. `rename` replaces. `open` and `mkdir` are exclusive, but
create an empty file or a directory, which a reader sees before the content. So an exclusive name and an atomic content exclude each other.
Names that no other program would choose avoid the race, but would rename every received file there, which breaks the programs that read them.
The expected failure is `tests/known_issues/test_files_rename_replaces_new_file.py`.
