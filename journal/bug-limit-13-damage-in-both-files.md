# limit-13: Damage without an intact copy loses stored transfers

- **Found by:** A review of the documented limits. [The copy](transfer-database-copy.md) fixed damage in one file.
- **Symptom:** Queued files vanished with only a log line, and delivered ones could arrive again.
- **Partial fix:** A receiver now recognizes its delivered files without their records ([limit-16](bug-limit-16-lost-records.md)).
- **Test:** `test_queue_survives_the_same_damage_in_both_files` is an expected failure.

| What remains | Attempt or reason |
|---|---|
| The same row is damaged in both files | A queued file that was never offered is known nowhere else, so neither the row nor a failure event for it can be recovered. A third copy has the same limit. |
| The copy is outdated after a rollback | Release 0.4.0 writes only the primary, so its rows have one copy until the next start of this release. |
| The copy is deleted on a full disk | Preallocating 1.1 MiB for the copy too kept it through 1,000 submissions while another program took all freed space; without that it is deleted. It is not in the product: deleting the larger copy makes room for more submissions, so `SubmissionsBeyondTheReserveLeaveSpaceForTheStoredOnes` no longer reached the limit that it tests, and it only postpones the deletion. Refusing submissions instead was rejected on paper, because the files never shrink, so a phone could be unable to send the photos that fill its disk. |
