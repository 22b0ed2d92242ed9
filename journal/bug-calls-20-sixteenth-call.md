# A call within the limit closed with `peer_close`

- **Found by:** The calls tester (a model).
- **Symptom:** The callee never saw a call that replaced one of 16.
- **Cause:** The callee counted closing calls against the limit, and its own calls that the caller could not know of
  yet.
- **Fix:** It counts only open incoming calls.
- **Test:** `CallListExchangeTest.CallReplacesTheSixteenth` and `CallsThatBothEndsOpenAtTheLimitConnect`.
- **Cost:** Two devices that open calls at the same time can have up to 32.
