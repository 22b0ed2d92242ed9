# add_link could not replace a link on its port, and a rejected one removed it

- **Found by:** the clients tester (a model).
- **How it showed:** "Address already in use" with a fixed port; with an invalid MTU, the call lost its only link.
- **Cause:** The new socket was bound beside the old one, and the table was overwritten before the core validated the
  link.
- **Fix:** A socket that is bound to the same address is shared, and a rejected replacement restores the entry.
- **Test:** `ApplicationLinkTest.ReplacesLinkOnItsOwnPortAndKeepsItIfRejected`.
