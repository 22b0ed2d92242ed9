# limits-9: large TCP segments stalled the fallback again and again

- **Found by:** the limits tester (a model).
- **Symptom:** Gaps of 2 s and 15 kB/s where packets above 1,400 bytes vanish.
- **Cause:** Every connection used the segment size of the interface.
- **Fix:** Segments fit an MTU of 1,280, and of 576 after a connection of the link has failed.
- **Test:** `test_file_crosses_a_path_that_drops_large_segments` in tests/lab/test_tcp_faults.py.
- **Cost:** More headers per byte on TCP.
