# files-2: stream finish after failed write

- **Found by:** the transfers tester (a model).
- **Symptom:** A stream completed without its last write, which had hit a full disk.
- **Cause:** The failed append rewound the input, and `finish_stream` finished the rewound input.
- **Fix:** `finish_stream` fails until the stream was opened again and its writable event raised.
  The failure event no longer waits for the peer.
- **Test:** `StreamStorageTest.CannotFinishAfterAWriteThatWasNotStored`.
- **Cost:** None.
