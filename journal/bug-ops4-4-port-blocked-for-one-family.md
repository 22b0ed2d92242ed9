# A server whose ports were blocked for one family was `up`

- **Found by:** the operator tools tester (a model)
- **How it showed:** `pool status` printed `up` for a dual-stack server whose IPv4 device ports were blocked.
- **Cause:** An answer at any address cleared the port, and a server counted the probes of all its addresses together.
- **Fix:** `pool status` reports a port that is silent at an address where the replication port answers. A server probes
  only the first address whose family it has, so `/healthz` shows a block of that one.
- **Test:** `test_port_that_is_blocked_for_one_family_is_reported`,
  `test_server_notices_a_block_of_its_first_address`.
- **Cost:** `pool status` takes 3 s longer on a machine that lacks a family of the servers.
