# api4-2: a too slow gateway path suppressed the path through a third phone

- **Found by:** the fourth API tester (a model).
- **Symptom:** Two mesh phones moved apart, and the call stayed silent on a relayed path of 120 ms.
- **Cause:** Any standby or confirmed path ended the search, whatever its delay.
- **Fix:** Only a standby that meets the deadline counts, and the search continues while the active path is too slow.
- **Test:** `test_call_continues_through_a_third_phone_whose_uplink_is_too_slow`.
- **Cost:** A solicitation every 4 s while every path is too slow.
