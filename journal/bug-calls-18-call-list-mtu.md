# A long call list silenced all calls at MTU 576

- **Found by:** The calls tester (a model).
- **Symptom:** From the 12th labeled call on, no packet arrived.
- **Cause:** The whole list, with all labels, was added to every packet until it was acknowledged.
- **Fix:** Only calls that the peer may lack carry their options. A list has at most 400 bytes, and the rest follows in
  later ones. It shares a packet with frames or candidates only if the sum fits the minimum MTU.
- **Test:** `CallListExchangeTest.SixteenLabeledCallsFitTheMinimumMtu`.
- **Cost:** More than about seven labeled calls that are opened at once take a further round trip. The format of the
  list changed.
