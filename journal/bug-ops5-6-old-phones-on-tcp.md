# `pool status` did not count old phones without UDP

- **Found by:** the operator tools tester (a model)
- **How it showed:** An upgrade looked complete while such a phone had no service.
- **Cause:** The server closes the connection at the preface, before any request.
- **Fix:** For 2 minutes after that, the status counts at least one phone of the version.
- **Test:** `test_status_counts_a_phone_of_another_wire_version_on_tcp`.
- **Cost:** A preface names no device and is not authenticated, so all such phones count as one, and anybody can cause that count.
