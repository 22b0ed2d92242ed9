# ci-1: the promise check missed a `file_received` event

Found by a CI run, examined by the reviewer of known bugs (a model).
`test_run_on_two_machines_continues_after_one_restarts` failed now and then with `p3.announced`.

**Cause.** The test kills a recorder while its programs write to pipes that it reads. `up` confirmed an event that it
wrote to the dead pipe (files-11), and a line that the recorder had read but not yet journaled was lost too. The same
race could lose a `transfer_completed` of `send`, which then sends a second copy.

**Fix.** `up` and `send` write their stdout files themselves. A restarted recorder adds the delivery events of those
files that no journal has, dated at the restart. No check changed.

**Test.** `test_delivery_that_only_the_program_wrote_is_recovered_once`. The race itself was not reproduced on demand.

**Cost.** The recorder reads the events of these two commands up to 5 ms later.
