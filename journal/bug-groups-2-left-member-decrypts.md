# A member that had left still decrypted audio

- **Found by:** The groups tester (a model).
- **Symptom:** With the owner out of reach, other members redialed the phone that had hung up, and sent it keys and
  frames.
- **Cause:** A member call carried keys and frames from the moment it was opened.
- **Fix:** The caller sends neither before the callee's first update says that it has joined. Only the first invitation
  after `add_member` carries them at once.
- **Test:** `GroupOutageTest.MemberThatLeftGetsNoFrameWhileTheOwnerIsUnreachable`.
- **Cost:** The caller's audio starts one round trip later on a new call between members.
