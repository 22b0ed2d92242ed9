# One slow peer lowered the bitrate of other calls (partly fixed)

- **Found by:** the calls tester (a model).
- **Symptom:** The other call fell to 8 kbit/s.
- **Cause:** Late answers and frames of one peer counted as an overload of the local link.
- **Fix:** They do not count while another peer answers in time. Still open: a peer that is silent is no witness.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `SlowPeerTest`.
- **Cost:** An overload of the link is seen up to 200 ms later.
