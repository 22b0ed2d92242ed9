# field-4: a hung sound server blocked the daemon

Found by the tester of field reports (a model). `status` and every new call waited for 60 s.

**Cause.** One worker thread opened and closed all media and computed every status.

**Fix.** Each opening and closing has its own thread, and waits at most 3 s for a device. A device that the previous
call still drains is retried.

**Test.** `test_hung_sound_server_delays_no_other_command`.

**Cost.** None.
