# core10-4: a failover to NAT64 waited for a prefix that did not work

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Beside IPv4 Wi-Fi, an IPv6-only link with its carrier's own prefix reached no server. The gap was 2,160 ms when Wi-Fi went down, and 7,600 ms when it failed silently.
- **Cause:** Only the carrier's resolver knows the prefix. Once it had answered, the device waited 2 s for handshakes through the well-known prefix, because the link was not new.
- **Fix:** A prefix through which a server authenticates is adopted at once also while the link gets no answers. Any change of links restarts the queries.
  The gap is 100 to 200 ms when Wi-Fi goes down.
- **Cost:** Up to 11 queries after each change of links, while one is IPv6-only and DNS names no prefix.
- **Open:** The link is still no standby before that, and a silent failure costs 5,680 ms. Restarting the queries when Wi-Fi stops answering was part of that run, and was removed again:
  they probably go to the resolver behind the failed link. A fix needs the prefix from the link itself, through PREF64 or the application.
- **Test:** tests/known_issues/test_nat64_standby.py, which marks the open case.
