# api-13: `--json` printed DEL and C1 controls

Found by the API tester (a model). A file name could control a terminal. The reference also gave the playout delay only
for the default deadline.

**Cause.** The JSON encoder escapes only the controls below U+0020.

**Fix.** `format_json` escapes the others, and the reference states the delay for any deadline.

**Test.** `test_json_escapes_delete_and_c1_controls`.

**Cost.** None.
