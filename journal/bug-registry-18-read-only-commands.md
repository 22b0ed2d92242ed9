# `lookup` on a copy of an identity erased the phone's addresses

- **Found by:** the registry tester (a model)
- **How it showed:** Lookups of an online phone returned no address.
- **Cause:** Every Endpoint claimed a new generation.
- **Fix:** With `keeps_existing_record`, an Endpoint registers only if the pool has no valid record. `lookup`, `status`, `doctor` and `cancel` set it.
- **Test:** `ClientTest.ClientThatKeepsExistingRecordWritesOnlyIfThereIsNone` and `test_command_on_copy_of_state_directory_keeps_the_record`.
- **Cost:** `status --watch` without `up` no longer updates an existing record.
