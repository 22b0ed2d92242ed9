# api6-6: BBR made frames late on the TCP fallback

- **Found by:** a tester of the commands (a model).
- **Symptom:** Gaps of 140 to 260 ms on an idle link with 75 ms one way, only where the hosts default to BBR.
- **Cause:** Probably ProbeRTT, which limits the window to four segments every 10 s. It was not traced.
- **Fix:** A stream socket uses Reno where the default is BBR.
- **Test:** `TcpSocketTest.DoesNotUseBbrEvenIfThatIsTheDefault`, which can fail only on such a host. The tester's call then
  had no gap above 40 ms in two runs.
- **Cost:** On such hosts, files over TCP may be slower on a lossy link. That was not measured.
