"""After a `send` has succeeded, the next one sends nothing if a `send` of more files was killed."""

import time

import pytest
from clients_support import add_phones, start_up

pytestmark = pytest.mark.xfail(reason="clifix-4")


def check_new_copy(lab, fleet, tmp_path, *, has_overlap):
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    source = tmp_path / "report"
    source.write_text("x")
    start_up(alice)
    start_up(bob).terminate()
    if has_overlap:
        (tmp_path / "other").write_text("y")
        overlapping = alice.start_command("send", "bob", source, tmp_path / "other")
        time.sleep(1)
        overlapping.pause()
    first = alice.start_command("send", "bob", source)
    start_up(bob, "--receive-dir", tmp_path / "inbox")
    first.wait_for_success()
    if has_overlap:
        overlapping.kill()
    time.sleep(0.3)
    alice.start_command("send", "bob", source).wait_for_success()
    time.sleep(0.5)
    assert len(list((tmp_path / "inbox").glob("report*"))) == 2


def test_send_after_success_makes_new_copy(lab, fleet, tmp_path):
    check_new_copy(lab, fleet, tmp_path, has_overlap=True)
