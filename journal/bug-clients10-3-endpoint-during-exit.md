# clients10-3: an Endpoint that was used during `exit` ran on freed objects

- **Found by:** An independent test of the library (a model).
- **Symptom:** A global Endpoint crashed in OpenSSL as it sealed a large packet, and wrote to freed memory with any call.
- **Cause:** `exit` destroys the main thread's `thread_local` objects, the library's statics and OpenSSL's state before an earlier global.
- **Fix:** `get_thread_object` creates a thread's object again after its end. The library's statics have no destructor, and OpenSSL registers no exit handler.
- **Cost:** OpenSSL's memory stays reachable until the process ends, also for an application that uses OpenSSL itself.
- **Test:** `test_program_hangs_up_and_exits`.
