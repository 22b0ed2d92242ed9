# fix22-2: after the receive directory was moved, files kept failing, and cancelling them made second copies

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After `mv inbox archive`, delivered files failed at every `send`. After `cancel`, they arrived again.
- **Cause, fix and test:** Those of api7-8. The tester's case failed 5 of 6 runs before that fix, and none of 6 with it.
