# `pool status` reported a distant server as `port_blocked`

- **Found by:** the second operator-tools tester (a model)
- **How it showed:** At an RTT of 1.2 s, while its /healthz said `ok`.
- **Cause:** The port probes had a fixed timeout of 1 s.
- **Fix:** They also get the time that the status query took.
- **Test:** `test_distant_server_is_not_port_blocked`.
- **Cost:** With a blocked port and a server that is down, the command takes 1 s longer.
