# files-26: CLI11 rewrote arguments

Found by the transfers tester and the clients tester (models). `--refuse-sender '[a-f]*[0-9]'` let a matching
sender in, and `send bob '[draft]'` sent `draft`.

**Cause.** CLI11 reads `[...]` as a list for every option with several values. It also takes `++` as the end of a
subcommand, gives `--name=` the next argument, reads `020` as octal and `-1` as a huge size, and split patterns at
commas within brackets.

**Fix.** `run_program` marks such arguments so that CLI11 takes them literally, for every option of every program. Name
patterns have their own parser, which refuses a pattern that can match no name. Numbers of the device commands are
decimal.

**Test.** `test_pattern_reaches_the_filter_unchanged`, `test_file_arguments_are_taken_literally` and five rows of
`test_usage_error_exits_with_2`.

**Cost.** None.
