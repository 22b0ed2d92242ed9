# cases-4: rebinds at both ends of a dual-stack call take up to 380 ms (open)

- **Found by:** A model that wrote simulator scenarios.
- **Symptom:** 9 of 2,000 streams on LTE with stalls had gaps of 320 to 380 ms although IPv6 worked.
- **Cause:** In the one stream traced, the sender made no copy for 100 ms after the report of missing frames, as it does over the same radio links when it suspects a queue. By the failover, the relay needed a recent proof, which made more frames late.
- **Fix:** None was tried. Copies in that state would also go into real queues.
- **Test:** `test_audio_resumes_after_rebinds_at_both_ends`, an expected failure of known-4.
- **Cost:** None.
