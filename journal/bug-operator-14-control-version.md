# operator-14: a new `send` beside an old `up` sent nothing

Found by the operator tools tester (a model). It printed "Sent" and exited with 0.

**Cause.** The control protocol had changed under version 1.

**Fix.** The version is 2, so each side refuses the other and says to restart the Endpoint's process.

**Test.** `test_request_of_control_version_1_is_refused`.

**Cost.** After an upgrade, commands work only once `up` has been restarted.
