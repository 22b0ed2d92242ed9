# fix21-2: a two-party bridge forwarded the frames of an unlisted device

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** `call alice --udp-bridge` forwarded carol's datagrams from alice's group.
- **Cause:** With the fix of clients7-1, a bridge listened to a merged group as an audio command does.
- **Fix:** The fix of clients7-1 is reverted: a bridge merges no call.
- **Test:** `test_bridge_without_up_forwards_no_frame_of_an_unlisted_device`.
