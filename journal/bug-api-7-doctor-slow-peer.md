# api-7: `doctor PEER` hid the loss of a slow path

Found by the API tester (a model). It reported 0% where 20% were lost.

**Cause.** The probe call had the default deadline, so no frame was sent, and no packets counted as no loss.

**Fix.** The probe call has the longest deadline, and no packets count as complete loss.

**Test.** `test_doctor_reports_the_loss_to_a_peer_beyond_the_default_deadline`.

**Cost.** None.
