# clients-13: two `doctor` commands hid each other's loss

Found by the clients tester (a model). Both reported 0% on a link with 23%.

**Cause.** The counters of probes are per link.

**Fix.** The measurement holds a lock on the state directory.

**Test.** `test_concurrent_doctors_each_report_the_loss`.

**Cost.** The second command waits for the first.
