# In a forked child, the C API did not report the Endpoint as closed

- **Found by:** the tester of the fleet and binding fixes (a model).
- **How it showed:** `wait_event` spun, and `list_transfers` returned nothing.
- **Cause:** The C functions read only their own flag.
- **Fix:** They also ask the driver.
- **Test:** `test_forked_child_finds_the_endpoint_closed`.
