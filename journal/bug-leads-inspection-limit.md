# The 17th command beside an application failed

Found by the clients tester (a model). It said that the Endpoint's process had stopped.

**Cause.** `InspectionServer` closed each connection beyond 16.

**Fix.** Such a connection waits in the listener's queue until another ends.

**Test.** `test_command_beyond_the_client_limit_waits`.

**Cost.** None.
