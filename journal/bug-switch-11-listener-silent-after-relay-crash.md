# switch-11: A near relay's crash rarely silences one listener of a group (open)

- **Found by:** `test_relay_crash_costs_at_most_300_ms`, in a full run on an otherwise idle machine.
- **Symptom:** One of nine listeners had a gap of 1,380 to 1,980 ms in the 2 s that the test measures. The limit is 300.
- **Rate:** 2 of 42 runs at e07630b5. The code before the fix of switch-9 has it too: 1 of 124 repeats, with 1,611 ms. Those counts do not exclude that a later change made it more frequent.
- **Cause:** Not traced. The servers are placed as in switch-9, whose entry names what its fix leaves open.
- **Test:** It is unchanged, and marked as expected to fail.
