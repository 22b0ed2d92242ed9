# api4-8: a talking gateway took a slower route for a queue

- **Found by:** the fourth API tester (a model).
- **Symptom:** After its LTE went from 20 to 42 ms, 14 to 27% of its client's frames arrived for 20 s.
- **Cause:** Any rise of the RTT cut the forwarded rate, although the cuts did not shorten it.
- **Fix:** The downlink's part of the delay does not count. A delay of up to 100 ms that stays level down to the lowest
  rate is a slower route, and the rate returns.
- **Test:** `GatewayTest.TalkingGatewayDoesNotTakeASlowerRouteForAQueue`.
- **Cost:** A rise of over 35 ms in the uplink still cuts the client's voice until the lowest rate is reached.
