# core7-1: an abort overtakes its offer

- **Found by:** the core tester (a model).
- **Symptom:** After a cancellation with two links, the receiver kept transfers and their partial files until
  they expired. A stream's reader got no failure.
- **Cause:** The abort took the faster path. The receiver confirmed the unknown id, and then accepted the offer.
- **Fix:** The receiver drops each offer whose packet number is below that of an abort of an unknown id. Packet
  numbers need no list of ids, and a later offer of the same id stays valid.
- **Test:** `CancellationTest.AbortThatOvertakesItsOfferLeavesNoTransfer`, `OfferThatAnotherAbortOvertakesIsDelivered`.
- **Cost:** The sender must repeat another transfer's offer that such an abort overtakes.
