# api6-4: `send` refused a file dated after 2262

- **Found by:** the tester of the commands and libraries (a model).
- **Symptom:** "Value too large for defined data type".
- **Cause:** `std::filesystem::last_write_time` needs the time to fit signed nanoseconds.
- **Fix:** `send` takes the stamp from `PosixFileSystem`, which computes it modulo 2^64.
- **Test:** `test_send_accepts_a_modification_time_beyond_signed_nanoseconds`.
