# field-2: a suspension ended a call on audio devices

Found by the tester of field reports (a model). After SIGSTOP for 5 s, the call hung up with a timeout of a healthy
device.

**Cause.** Suspended time counted toward the device's timeout.

**Fix.** The timeout is counted in steps of 100 ms, of which a suspension takes one.

**Test.** `test_suspension_is_no_device_error`.

**Cost.** None.
