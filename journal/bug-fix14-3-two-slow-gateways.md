# fix14-3: a call stays behind two slow gateways (open)

- **Found by:** The tester of the rate and relay fixes (a model).
- **Symptom:** No frame arrived in 25 s, although a crewmate with 55 ms one way was in range.
- **Cause:** `needs_trial` needs a free slot, and `is_improvement` an offer of at most 100 ms of RTT.
- **Fix:** A trial that replaced a gateway caused fix11-1, and was undone. Replacing only a gateway that misses the calls' deadline is untried.
- **Test:** `tests/known_issues/test_gateway_remaining_cases.py`, expected to fail.
