# Talkspurts of an emergency group call were refused between members

- **Found by:** The history tester (a model).
- **Symptom:** A member without the emergency permission lost 5 s of speech behind a queue.
- **Cause:** An incoming call's priority is capped by the certificate of its caller, which here is another member.
- **Fix:** A member call takes the priority of the owner's invitation.
- **Test:** `EmergencyGroupTest.MemberWithoutThePermissionIsNeverRefused`.
- **Cost:** None measured.
