"""Files that "stay queued" for an offline replacement phone never arrive, and are reported as
sent.

bob's phone is replaced while it receives a directory (operator-24). alice repeats `send
--timeout` while the new phone is switched off, and later runs `up`.

Expected: the new phone gets both files.
"""

import os
import time

import pytest
from operator_support import create_pool_with_phones, run_phone_command, wait_for_result

pytestmark = pytest.mark.xfail(reason="filesfix-2")


def check_queue_reaches_replacement(lab, is_replacement_online):
    operator, _, alice, bob = create_pool_with_phones(lab)
    bob.start()
    source_directory = lab.output_directory / "maps"
    source_directory.mkdir()
    (source_directory / "small").write_text("content")
    (source_directory / "large").write_bytes(os.urandom(10 << 20))
    send = alice.start_transfer(bob, source_directory)
    send.wait_for_event("transfer_completed")
    bob.process.kill()
    operator.check_command("fleet", "enroll", "--replace", "bob")
    assert wait_for_result(send).exit_status == 1
    bob = operator.deploy_phone("bob", "bob2")
    bob.start()
    if not is_replacement_online:
        bob.process.kill()

    result = run_phone_command(alice, "send", "--timeout=8", "bob", source_directory)
    if not is_replacement_online:
        assert "stay queued" in result.stderr
        bob.start()
    alice.start()
    directory = bob.receive_directory / "maps"
    deadline = time.monotonic() + 30
    while not (directory / "large").exists() and time.monotonic() < deadline:
        time.sleep(0.2)
    time.sleep(3)
    reported = [event["name"] for event in alice.process.get_events("transfer_completed")]
    assert sorted(os.listdir(directory)) == ["large", "small"], f"up reported {reported}"  # noqa: PTH208


def test_queue_reaches_offline_replacement(lab):
    check_queue_reaches_replacement(lab, is_replacement_online=False)
