# Relays sent a group's frames to a moved server's former address

- **Found by:** an independent test of operations.
- **Symptom:** The address's new owner got about eight frames every 10 s.
- **Cause:** A relay passed copies to the address in the pool map, which nothing had proven.
- **Fix:** Each relay thread holds a `RelayLease` for each other relay, with P1's limits, and renews it every second.
- **Regression:** Leases first began with a thread's first copy, which a review showed to cost 80 to 140 ms between distant servers (fix32-2). A server now opens all at its start.
  The simulator's relays still open each with its first copy.
- **Rejected without a run:** A lease at the speaker would cost a request per relay at the start of each talkspurt, which a thin uplink cannot carry.
- **Cost:** One exchange per second for each pair of a thread and a relay, and ten while copies flow.
- **Test:** `RelayLeaseTest`.
