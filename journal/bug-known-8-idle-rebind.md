# known-8: a call to an idle phone failed after its NAT had rebound

- **Found by:** Listed in docs/promises.md, and shown on the real programs by the history tester (a model).
- **Symptom:** The call closed with `peer_unreachable` after 10 s, although the callee was online.
- **Cause:** No packet can reach the callee before its next keepalive, which is up to 25 s away.
- **Fix:** A new call waits up to 30 s while a relay still returns the callee's certificate, and so has its binding.
  This also covers a call on an idle connection, and a callee whose only gateway has vanished. A device that stops
  withdraws its certificate, so calls to it still fail after 10 s.
- **Test:** `IdlePhoneTest`, and `CallLifecycleTest.CallWaitsForTheKeepaliveOfAPeerThatVanished` and
  `CallDoesNotWaitForTheKeepaliveOfAPeerThatStopped`.
- **Cost:** Such a call takes up to 25 s to connect. A call to a phone that has just crashed or lost its network
  fails after up to 30 s instead of 10 s.
