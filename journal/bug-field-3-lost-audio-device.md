# field-3: a lost audio device ended the call

Found by the tester of field reports (a model). A restart of the sound server ended a group call for everybody.

**Cause.** Every device error after the start was fatal.

**Fix.** It is a warning, and the device is opened again every second.

**Test.** `test_call_uses_its_devices_again_after_the_sound_server_restarts`.

**Cost.** None.
