"""`call bob carol --input message.wav` exits with 0 although carol was never reached.

Expected: exit status 1 with `peer_unreachable` or `unknown_peer` for carol, as `call carol`
gives and as the same command gives with an input of more than 10 s.
"""

import pytest
from clients_support import add_phones, start_up, write_tone

pytestmark = pytest.mark.xfail(reason="api-3")


def play_message(lab, fleet, tmp_path, members, duration_s):
    alice, bob, carol = add_phones(lab, fleet, "alice", "bob", "carol")
    start_up(bob)
    start_up(carol).terminate()
    message = write_tone(tmp_path / "message.wav", 400, duration_s)
    return alice.start_command("call", *members, "--input", message).wait_for_exit(40)


@pytest.mark.parametrize(("member", "duration_s"), [("carol", 5), ("misspelled", 1)])
def test_unreached_member_is_a_failure(lab, fleet, tmp_path, member, duration_s):
    assert play_message(lab, fleet, tmp_path, ["bob", member], duration_s) == 1
