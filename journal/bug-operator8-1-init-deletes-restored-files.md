# `fleet init` deleted files that were restored after a killed `fleet init`

- **Found by:** a reviewer (a model), as a lead
- **How it showed:** It exited with 0 and replaced the restored `authority` and `certificates`.
- **Cause:** `staging/.init` did not identify the fleet that it marked.
- **Fix:** It holds a copy of the root secret. Another secret, or any certificate, makes the command refuse.
- **Test:** `test_init_keeps_files_that_were_restored_after_a_killed_init`.
- **Cost:** One more file write in `fleet init`.
