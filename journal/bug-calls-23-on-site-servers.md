# Servers on two sites understated the delay of a path

- **Found by:** the calls tester (a model).
- **Symptom:** A call lost its first 6 s and stayed at the minimum bitrate.
- **Cause:** The pool delay added each end's delay to its own nearest relay, although these were different servers.
- **Fix:** It includes the way to a relay that both ends have measured.
- **Test:** `RelayDetourTest`.
- **Cost:** None. Ends that share neither nearest relay keep the old sum.
