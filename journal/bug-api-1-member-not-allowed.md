# A microphone reached group members whom `--allow-caller` excludes

- **Found by:** The API tester (a model).
- **Symptom:** carol, whose own call bob's `up --live --allow-caller alice` declined, recorded bob's microphone in alice's group.
- **Cause:** Only the owner of a group was checked.
- **Fix:** The Endpoint applies the same test to the owner's member list, before it opens or accepts a call with a member.
  A check in the daemon would follow the member's event, and let the frames before it through. It covers files and bridges too.
- **Test:** `GroupOutageTest.MemberThatIsNotAllowedExchangesNoFrame`, `test_member_that_is_not_allowed_gets_no_frame`.
- **Cost:** A crew must list all of its members in `--allow-caller`. Each one that is missing is reported as `call_declined`.
