# Jitter made roster imports and `pool sync` take minutes

- **Found by:** the operator tools tester (a model)
- **How it showed:** With 20 ms of jitter on an idle link, an enrollment of 2,000 names still ran after 100 s.
- **Cause:** `RequestWindow` took the jitter for a queue, and stayed at one request.
- **Fix:** When delays keep the window small, it measures the jitter with one request at a time, and tolerates that much
  more.
- **Test:** `RequestWindowTest.JitterLeavesSeveralRequestsInFlight`.
- **Cost:** Up to 32 round trips with one request every 30 s. On a slow link with jitter, the queue can be longer by
  1.25 times the jitter. A listing still does not end while records change faster than the link carries them.
