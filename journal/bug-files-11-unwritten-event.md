# files-11: `up` confirmed events that it failed to write

Found by the transfers tester and the clients tester (models). Behind `up --json | importer` with a dead
importer, or with stdout on a full disk, files were confirmed and never reported.

**Cause.** `print_line` discarded write errors, and `up` confirmed each event right after it.

**Fix.** `ReceiptConfirmer` confirms an event once a pipe's reader has read its line, or `fdatasync` has covered it in a
file. Every program exits with 1 after a write error other than a closed pipe, and a line that was cut short is ended
before the next.

**Test.** `tests/cli/test_output_errors.py`.

**Cost.** One `fdatasync` per 20 ms while files arrive and stdout is a file.
