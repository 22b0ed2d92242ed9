# `doctor` took a link's TCP fallback for a second network

- **Found by:** the second API tester (a model).
- **Symptom:** A phone with one link without UDP got no warning that a call depends on that link.
- **Cause:** The check counted `wlan0` and `wlan0/tcp`.
- **Fix:** It counts no fallback.
- **Test:** `test_doctor_counts_no_tcp_fallback_as_a_second_link`.
- **Cost:** None.
