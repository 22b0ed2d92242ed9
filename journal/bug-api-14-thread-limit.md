# api-14: thread limit

- **Found by:** the API tester (a model).
- **Symptom:** At the thread limit, incoming files aborted the process.
- **Cause:** Starting a storage worker on demand let `std::system_error` escape.
- **Fix:** The first worker starts with the Endpoint, whose `open` reports a failure. If a later one
  cannot start, the others run its tasks.
- **Test:** `ThreadedTransferStorageTest.RunsAllTasksWhenNoFurtherThreadCanStart`.
- **Cost:** One idle thread in each Endpoint.
