# api4-6: a queued file moved a call onto its gateway's flapping Wi-Fi

- **Found by:** the fourth API tester (a model).
- **Symptom:** Each flap cost 0.7 to 1.1 s.
- **Cause:** The gateway moved a link for files to an unmetered uplink as soon as that returned.
- **Fix:** For a client with voice, an uplink that has failed must first work for 10 s, during which the gateway
  measures it.
- **Test:** `GatewayTest.FileDoesNotMoveACallOntoAFlappingUplink`.
- **Cost:** Beside a call, a file resumes 10 s later.
