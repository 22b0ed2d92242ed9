# Relays sent a group's frames to a moved server's former address

- **Found by:** an independent test of operations.
- **Symptom:** The address's new owner got about eight frames every 10 s.
- **Cause:** A relay passed copies to the address in the pool map, which nothing had proven.
- **Fix:** Each relay thread holds a `RelayLease` for each relay that it copies to, with P1's limits. It renews the lease every second from then on, so only the
  thread's first copy waits for a round trip between the servers.
- **Rejected without a run:** A lease at the speaker would cost a request per relay at the start of each talkspurt, which a thin uplink cannot carry.
- **Cost:** One exchange per second for each pair of a thread and a relay, and ten while copies flow.
- **Test:** `RelayLeaseTest`.
