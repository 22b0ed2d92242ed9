# core6-1: an idle stream's sender missed a cancellation or lost bytes

- **Found by:** the tester of the core (a model).
- **Symptom:** After an outage of 0.2 s, the sender had no event, and the receiver's read of damaged bytes no answer.
- **Cause:** A rejection is sent once, and a sender with nothing unacknowledged sent no query that would repeat it.
- **Fix:** An idle attempt sends queries too.
- **Test:** `*.IdleSenderLearnsOf*` in `tests/transfer/stream_test.cc`.
- **Cost:** One query and one answer every 4.6 s for each idle stream.
