# A resumed `pool remove --lost` did not restore revoked and replacement certificates

- **Found by:** a reviewer (a model), as a lead
- **How it showed:** The command stopped after signing its final map, `pool finish` exited with 0, and a restored directory lacked a replacement.
- **Cause:** The final map lists no lost server.
- **Fix:** The command also stores the certificates before it signs that map. If that attempt fails and the command is killed too, `pool publish` is needed.
- **Test:** `test_removal_that_stopped_after_its_final_map_has_stored_the_replacements`.
- **Cost:** The removal sends these certificates twice.
