"""Members that have left count against the limit of 64, so nobody can join an empty group.

Over a shift, 63 devices join the owner's channel one after another, and each hangs up.

Expected: `add_member` invites the next device, since the group has only its owner.
"""

import sys

import pytest

pytestmark = pytest.mark.xfail(reason="core-5")

OWNER_SCRIPT = """
import json, sys, roamlink
with roamlink.Endpoint() as endpoint:
    group = endpoint.open_group_call([])
    for name in map(str.strip, sys.stdin):
        try:
            group.add_member(name)
        except roamlink.RoamlinkError as error:
            print(json.dumps({"event": name, "error": str(error)}), flush=True)
            continue
        while getattr(endpoint.wait_event(), "state", "") != "left":
            pass
        print(json.dumps({"event": name, "error": None}), flush=True)
"""
MEMBER_SCRIPT = """
import time, roamlink
with roamlink.Endpoint() as endpoint:
    while event := endpoint.wait_event():
        if isinstance(event, roamlink.events.Registered):
            print('{"event": "registered"}', flush=True)
        if getattr(event, "state", "") == "connected":
            endpoint.get_call(event.call).close()
            time.sleep(0.1)
            break
"""


def add_members_in_turn(pool, owner_device, member_count):
    owner = owner_device.start_application(sys.executable, "-c", OWNER_SCRIPT)
    for index in range(member_count):
        name = f"member{index}"
        pool.add_device(name).start_application(sys.executable, "-c", MEMBER_SCRIPT).wait_for_event(
            "registered"
        )
        owner.write_stdin(f"{name}\n".encode())
        assert owner.wait_for_event(name)["error"] is None


def test_device_joins_after_63_have_left(loopback_pool, alice):
    add_members_in_turn(loopback_pool, alice, 64)
