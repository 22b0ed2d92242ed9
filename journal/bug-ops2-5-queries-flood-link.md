# A roster import or `pool sync` flooded the operator's link

- **Found by:** the second operator-tools tester (a model)
- **How it showed:** On 2 Mbit/s, a call lost most of its frames for 30 to 60 s, and `fleet revoke` waited as long for the lock.
- **Cause:** Every request was repeated each 50 ms whatever the RTT, a request drew 10 KB of pages, and the command held the fleet's lock meanwhile.
- **Fix:** `OperatorExchange` repeats a request after a timeout that follows the RTT. One window for all servers shrinks when replies show 15 ms of queue. A request draws one page, at most three servers download the map at a time, and the lock is taken after the query. The call now loses 1 frame.
- **Test:** `RequestWindowTest`, `test_requests_are_not_repeated_within_a_round_trip`.
- **Cost:** The window starts at 4 requests, so a long query takes about 17 round trips to reach 192.
