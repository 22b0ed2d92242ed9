# Without UDP, a new server at a removed one's address gives a phone no map

- **Found by:** the operator tools tester (a model)
- **How it showed:** After every server was replaced at its address, a phone that returned on a network without UDP
  never registered.
- **Cause:** The TCP preface holds 7 bytes of the server's key, and both ends close the connection if they differ.
- **Fix:** The phone connects again with the preface that it received. That connection carries only registry datagrams,
  takes no part in the race among the server's addresses, and ends when the expected server answers. Over TLS, a server
  closed the connection before it had sent its own preface, and now sends it.
- **Test:** `test_phone_registers_after_every_server_was_replaced_at_its_address`, over TCP and TLS.
- **Cost:** At most one more connection per 4 s and server while another key answers. TLS needs upgraded servers.
