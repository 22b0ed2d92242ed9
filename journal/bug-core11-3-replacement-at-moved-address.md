# core11-3: a moved server's replacement on the same machine was taken for the moved server

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Groups lost 3 to 6% of their frames on clean links, until the moved server was removed from the pool.
- **Cause:** `NameResolver` kept the moved server's new address after the pool map had given it to another server. One relay then answered
  for both, with two route tables on one binding, and refused the fan-outs that named the moved server.
- **Fix:** A move is ignored while the pool map has another server at its address, unless that one has moved away too. If a server
  authenticates at an address, earlier moves of other servers to it are dropped; that part has no test. The lab case then lost no frame.
- **Cost:** A server that moves to the address of a stopped one is not followed until that one is removed from the pool.
- **Test:** `NameResolverTest`.
