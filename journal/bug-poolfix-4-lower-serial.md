# A phone that was enrolled again with a lower serial never registered

- **Found by:** the tester of the pool's fixes (a model)
- **How it showed:** After a restore and `enroll --no-publish`, half of such phones stayed unregistered.
- **Cause:** Servers took any higher serial in the record for a replacement of the sender.
- **Fix:** They refuse only a serial whose record they have seen replaced.
- **Test:** `ClientTest.NewIdentityWithLowerSerialRegisters`.
- **Cost:** A server that has since recovered from an empty disk, or restarted after a rewrite of its database, no longer refuses the replaced phone before its revocation arrives.
