# api4-11: a port mapping that the router had lost was not requested again

- **Found by:** a tester of the clients and networks (a model).
- **Symptom:** After a restart of the router, a call between symmetric NATs stayed on the relay for up to 10 minutes.
- **Cause:** Only a new public IP address, or the renewal timer, started a request.
- **Fix:** A new port at any server starts one too, at most every 10 s. A NAT that assigns the same ports after its restart
  shows no change, so its mapping still returns only with the renewal. The direct path follows later than the
  mapping: over 20 s later in the lab, and within 65 s of the router's return.
- **Test:** `test_mapping_is_requested_again_after_the_router_restarts`.
- **Cost:** One request to the router after a NAT rebinds.
