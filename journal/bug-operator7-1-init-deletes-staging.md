# `fleet init` deleted an existing directory named `staging`

- **Found by:** the developer of the operator tools (a model)
- **How it showed:** In a directory with other files, it exited with 0 and `staging/` was gone.
- **Cause:** Each change deletes `staging/`, and the command checked only for the other names of a fleet.
- **Fix:** It refuses a `staging` that is not an empty directory.
- **Test:** `test_init_keeps_files_that_it_did_not_create`.
- **Cost:** None measured.
