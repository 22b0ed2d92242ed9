# api-9: a member on `up --live` was played twice

Found by the API tester (a model). It happened once two others ran `call`.

**Cause.** Its frames arrived on both groups, and each had a playout buffer.

**Fix.** The mixer plays one copy of a speaker's packet.

**Test.** `test_microphone_that_serves_two_groups_is_played_once`.

**Cost.** None.
