# clients11-2: in Python and on the JVM, two threads' recordings were interleaved

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** The listener heard two recordings of 2 s alternate in pieces of 200 to 600 ms.
- **Cause:** To handle a signal or a close, the bindings cut a write into slices, and the library took each for a recording of its own. playout-2 had the same cause.
- **Fix:** The session queues whole recordings. `roamlink_submit_samples`, `roamlink_send_recording` and `roamlink_cancel_recording` expose the steps of a write, so the bindings slice only the wait.
- **Rejected:** A lock in each binding leaves playout-2, and leaves gaps between slices that are mixed with a microphone. A cancellation callback loses Python's `KeyboardInterrupt`, which ctypes does not propagate.
- **Cost:** Three more C functions, which the bindings now require. The library copies a recording.
- **Test:** `test_recordings_of_two_threads_are_sent_one_after_the_other`, `CallAudioTest.ACanceledRecordingDelaysNoOther`. No test checks the order on the JVM.
