# api5-1: a declined group call replaced `--output` with silence

- **Found by:** a tester of the commands (a model).
- **Symptom:** While `call` waited 25 s for members that had declined, the earlier recording was overwritten.
- **Cause:** The output was opened after 10 s of silence, whether or not anyone was connected.
- **Fix:** Once every connected member has declined, `call` rewinds its files and waits as before a connection.
- **Test:** `test_declined_group_call_keeps_the_output`.
