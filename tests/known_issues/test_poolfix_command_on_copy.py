"""`lookup` on a copy of a state directory makes the online phone unreachable.

docs/cli.md now says that these commands "can run on a copy of an online phone's state
directory", and their --help examples use fleet/devices/alice. alice is idle behind an
ordinary NAT.

Expected: bob's call connects.
"""

import time

import pytest
from operator_support import can_call, create_pool, wait_for_result

pytestmark = pytest.mark.xfail(reason="poolfix-2")


def check_call_after_command(lab, identity_name, command):
    operator, _ = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob", "spare")
    alice = operator.deploy_phone("alice", lte=lab.add_lte())
    bob = operator.deploy_phone("bob", lte=lab.add_lte())
    alice.start()
    time.sleep(6)
    state_directory = operator.fleet_directory / "devices" / identity_name
    process = operator.host.start_process(
        operator.program, *command, "--json", "--state-dir", state_directory
    )
    assert wait_for_result(process).exit_status == 0

    assert can_call(bob, "alice")


def test_phone_stays_reachable_after_lookup_on_copy(lab):
    check_call_after_command(lab, "alice", ("lookup", "alice"))
