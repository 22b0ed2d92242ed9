# fix30-3: after a rollback, empty servers drop the updates of running phones

- **Found by:** An independent test of the fix of ops9-2 (a model).
- **Symptom:** A fleet ran 0.5.0, rolled back, and then lost all disks. A running phone did not register again.
- **Cause:** Its version came from the wall clock, and earlier servers drop an update that is over 10^12 above the stored one.
- **Not fixed:** The refusal is in the earlier releases. A phone's restart ends it, which CHANGELOG.md gives as the step. Clock generations within 10^6 of 0 would
  have a resolution of a quarter of an hour over 28 years, which does not order a replacement after its predecessor.
