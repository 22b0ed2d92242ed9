# limits-14: TCP links displaced an interface

- **Found by:** the limits tester (a model).
- **Symptom:** The eighth interface never became a link.
- **Cause:** TCP links could take any of the 13 slots.
- **Fix:** They take at most 5.
- **Test:** `LinkTableTest.TcpLinksLeaveASlotForEachOfEightInterfaces`.
- **Cost:** A device with more than 5 interfaces without UDP uses 5 of them.
