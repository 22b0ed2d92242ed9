# clients9-16: `add_link` blamed `bind_socket` after `close`

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** It failed with `UNAVAILABLE`.
- **Cause:** The closed socket binder refused the socket before the Endpoint's state was checked.
- **Fix:** A failure on a closed Endpoint is `kClosed`.
- **Cost:** None.
- **Test:** `test_add_link_after_close_fails_as_closed`.
