# A new server at the address of a removed one ignored phones with the old map

- **Found by:** a review of the code (a model)
- **How it showed:** Such a phone never registered if no other server of its map ran.
- **Cause:** Requests name their server, and those for another one were dropped.
- **Fix:** A server answers a request for a removed server with its epoch, and serves the map.
- **Test:** `MembershipTest.NewServerAtAddressOfRemovedOneGivesDeviceTheMap`.
- **Cost:** None. A phone without pool keys still needs a server of its map, because its handshake uses that server's key.
