# limits-20: a silent call lost its source address

- **Found by:** the limits tester (a model).
- **Symptom:** A preferred address replaced the working one after 5 s of silence.
- **Cause:** Only recent traffic counted as a call.
- **Fix:** An open call counts too.
- **Test:** `test_silent_call_keeps_its_source_address` in tests/lab/test_addressing.py.
- **Cost:** None.
