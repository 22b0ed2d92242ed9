# A call just after a link became slower is silent for 10 s (open)

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** After a rise from 25 to 58 ms in both directions, a new call was silent for 9.6 s. Before the fix of calls-2, it
  was 1.6 s.
- **Cause:** The pool delay accepts a slower route only after 10 s, and nothing else is trusted any longer.
- **Fix:** None. A shorter time would accept queues in both directions of an overloaded link, which can make frames late. It was
  not tried.
- **Test:** None.
- **Cost:** None.
