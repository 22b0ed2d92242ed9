# clients7-2: concurrent `add_link` calls for one link failed

- **Found by:** a lead of a tester (a model), confirmed by the developer of the commands (a model).
- **Symptom:** "Address already in use" on a fixed port.
- **Cause:** Each thread found no link to replace, and bound the address.
- **Fix:** A mutex serializes `add_link`.
- **Test:** `test_threads_add_and_remove_links_on_fixed_ports`.
