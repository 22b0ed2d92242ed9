# operator-18: `doctor` caused the loss that it reported

Found by the operator tools tester (a model). A lossless link of 128 kbit/s showed 38% loss.

**Cause.** The probes took 230 kbit/s.

**Fix.** They have 96 bytes and take 38 kbit/s. The last attempt at each MTU waits long enough for a link of 32 kbit/s.

**Test.** `test_doctor_reports_no_loss_on_a_slow_link`.

**Cost.** Each size that fails takes 0.7 s longer.
