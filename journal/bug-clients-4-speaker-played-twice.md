# clients-4: a crew member was played twice

Found by the clients tester (a model). After one member hung up and called again, the others heard each other at gain
1.9. The API tester showed the same for a member on `up --live` in two groups (api-9).

**Cause.** A speaker sent on its own group and on a merged one with the same listeners, and the mixer had one buffer per
call and speaker.

**Fix.** A member that calls again is invited back into the device's own group, so nothing is sent on the merged one.
The mixer also plays a packet once if one speaker sends it on several calls.

**Test.** `test_everybody_hears_a_speaker_once_after_a_member_rejoins`,
`test_microphone_that_serves_two_groups_is_played_once`.

**Cost.** None.
