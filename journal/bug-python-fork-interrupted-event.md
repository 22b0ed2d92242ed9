# A forked child took its parent's interrupted event

- **Found by:** A model that read the Python binding.
- **Symptom:** After an exception had interrupted `wait_event`, a child of `fork` got that event instead of `CLOSED`.
  The parent's `fileno()` was then not readable, and its next `poll_event` blocked forever.
- **Cause:** The child had a copy of the list of interrupted events, and read the event's byte from the shared pipe.
- **Fix:** Only the process that opened the Endpoint uses the list and the pipe.
- **Test:** `test_forked_child_takes_no_interrupted_event`.
- **Cost:** None.
