# fix13-2: one unresponsive source kept other suspended files from resuming

- **Found by:** a tester of the transfer fixes (a model).
- **Cause, fix and test:** See the second part of [fix10-2](bug-fix10-2-unresponsive-mount.md).
