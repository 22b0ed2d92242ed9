# files-7: mapped source

- **Found by:** the transfers tester (a model).
- **Symptom:** Old and new content were mixed when the source changed through a memory mapping.
- **Cause:** The source was hashed again only if its change time differed.
- **Fix:** It is always hashed again, in steps, before the final digest.
- **Test:** `SenderStorageTest.DetectsAChangeThatLeavesTheStamps`.
- **Cost:** Each source is read twice.
