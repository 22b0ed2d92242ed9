# files9-1: 32 idle streams blocked every other transfer to their peer

- **Found by:** A review of the transfers (a model).
- **Symptom:** With 32 open streams that had nothing to send, no file and no further stream to that peer started, also after a restart.
- **Cause:** A stream held one of the 32 slots of `PeerSender` until it ended.
- **Fix:** While streams hold every slot, the longest idle one ends its attempt for a queued transfer. After its next write, it
  takes the slot of another idle stream, or the next free one.
- **Cost:** A preempted stream hashes its prefix again when it resumes, and only then learns of a cancellation by the receiver.
  Beside 31 or more streams, files run one at a time.
- **Test:** `IdleStreamsTest` in `tests/transfer/stream_test.cc`.
