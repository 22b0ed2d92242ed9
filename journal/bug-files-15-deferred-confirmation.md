# files-15: `send` said "Sent" and sent nothing

Found by the transfers tester (a model). It happened to a repeated `send` while any other was submitting files.

**Cause.** `SendTracker` deferred every confirmation during any submission, and replied at once.

**Fix.** Only a command that follows one of the same transfers defers a confirmation, and a later command's submission
of such a file applies it. The reply waits until the confirmation is durable, and `send` fails if the Endpoint stops
first.

**Test.** `test_repeated_send_makes_a_new_copy_beside_a_paused_one`.

**Cost.** Each successful `send` waits for one more disk write.
