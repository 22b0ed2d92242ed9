# Commands failed without saying that their change was committed

- **Found by:** a tester (a model), as a lead
- **How it showed:** `fleet revoke` and `pool remove` reported only that a server directory was unwritable, and `fleet enroll` only that stdout was.
- **Cause:** Errors before and after the commit had the same form.
- **Fix:** The error says so if the stored file has the change, and an error of stdout says that the command otherwise succeeded.
- **Test:** `test_error_after_the_commit_reports_the_commit`, `test_output_error_reports_that_the_command_succeeded`.
- **Cost:** None measured.
