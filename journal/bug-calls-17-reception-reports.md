# Reception reports of calls to one peer overwrote each other

- **Found by:** the calls tester (a model).
- **Symptom:** A call had no report for 6 to 11 s.
- **Cause:** A connection held one report.
- **Fix:** Reports queue by call, and several leave at once.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `EveryCallToOnePeerIsReportedEachSecond`.
- **Cost:** Up to one packet per second for each of several talking calls.
