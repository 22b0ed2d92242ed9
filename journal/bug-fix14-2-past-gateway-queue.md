# fix14-2: a gateway's past queue limited a client's next talkspurt

- **Found by:** The tester of the rate and relay fixes (a model).
- **Symptom:** About 200 of 600 frames were lost on an idle uplink, 15 s after its queue had drained.
- **Cause:** The limit rose only with a client's media, and by 5% per 400 ms.
- **Fix:** After a pause without a queue, it returns once to the highest rate that was carried whole. While it drops frames, it
  rises by 25% unless it is near the rate that met the queue.
- **Tried:** Raising it with the elapsed time, or lifting it after 10 s, doubled the gateway's own loss on a thin uplink.
- **Test:** `ForwardingLimiterTest.TalkspurtAfterAQueueHasEndedGetsTheRateFromBeforeIt`,
  `GatewayTest.LimitRecoversSoonAfterAQueue` and `test_past_queue_does_not_limit_the_next_talkspurt`.
