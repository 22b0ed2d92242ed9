"""A phone without UDP gets no map from a new server at the address of a removed one."""

import shutil
import time

import pytest
from operator_support import create_pool

pytestmark = pytest.mark.xfail(reason="ops4-3")


def test_phone_registers_after_servers_were_replaced(lab):
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice")
    alice = operator.deploy_phone("alice")
    alice.start()
    time.sleep(1)
    alice.process.terminate()
    for server in servers:
        name = f"new-{server.name}"
        operator.check_command("pool", "remove", server.name)
        server.process.terminate()
        operator.check_command("pool", "add", "--no-wait", f"{name}={server.wired.ipv4}:7400")
        shutil.rmtree(server.state_directory)
        shutil.copytree(operator.fleet_directory / "servers" / name, server.state_directory)
        server.start()
        operator.check_command("pool", "finish")
    alice.wifi.block_udp()
    alice.start_command("up").wait_for_event("registered", timeout_s=30)
