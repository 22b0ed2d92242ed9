# files-13: unconfirmed delivery

- **Found by:** the transfers tester (a model).
- **Symptom:** A repeated `send` delivered every file again after one expiry.
- **Cause:** Completed, unconfirmed records expired.
- **Fix:** They stay until they are confirmed, or until more than 150,000 transfers are stored.
- **Test:** `SenderStorageTest.UnconfirmedDeliveryDoesNotExpire`.
- **Cost:** One block of disk space for each unconfirmed delivery.
