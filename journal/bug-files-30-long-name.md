# files-30: long name

- **Found by:** the transfers tester (a model).
- **Symptom:** A transfer with a long name hung on a small MTU.
- **Cause:** The offer was one packet.
- **Fix:** A name above 384 bytes is offered in parts.
- **Test:** `ReceiverStorageTest.DeliversALongNameOverTheSmallestMtu`.
- **Cost:** One new control message.
