# One lost datagram turned a hang-up into a hold of 39 s

- **Found by:** The API tester (a model).
- **Symptom:** The peer of a command that exited closed with `hold_expired`, in 3 of 40 calls at 5% loss.
- **Cause:** Closing the Endpoint sent one packet and destroyed the connection.
- **Fix:** It first closes the calls, and waits up to 1 s for the acknowledgements of peers that have answered recently.
- **Test:** `test_hang_up_of_an_exiting_command_survives_a_loss_burst` and
  `CloseReasonTest.HangUpBeforeTheEndpointClosesIsRepeatedUntilAcknowledged`.
- **Cost:** Closing an Endpoint with calls takes one round trip more, or 1 s if a peer has just become unreachable.
