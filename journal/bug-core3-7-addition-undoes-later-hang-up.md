# `add_member` for a disconnected member undid its later hang-up

- **Found by:** The third core tester (a model).
- **Symptom:** The member rang again when the owner reached it.
- **Cause:** An invitation's number says that the owner has added the member, but not whether before or after its hang-up.
- **Fix:** The invitation and the departure both carry the age of the owner's session, and the later one wins. An owner that
  knows of the departure sends no age, so clock drift cannot refuse its addition.
- **Test:** `GroupOutageTest.AdditionOfADisconnectedMemberDoesNotUndoItsLaterHangUp`.
- **Cost:** Usually one byte in an invitation, and five in a stored departure. An addition less than one packet delay before
  the hang-up still wins.
