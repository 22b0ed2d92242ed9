"""A server with a host name has moved, and its replacement is deployed on the same machine.

Expected (P2): on links with room, a frame is lost only if the network loses it.
"""

import dataclasses
import time

import pytest
from operator_support import Operator

from lab import WIRED, Fleet, Nat
from lab.services import NameServer

MIN_ON_TIME_RATIO = 0.98


@pytest.mark.xfail(reason="core11-3")
def test_group_loses_no_frames_beside_the_replacement(lab):
    name_server = NameServer(lab)

    def publish_names(servers):
        name_server.serve({f"{server.name}.test": [server.wired.ipv4] for server in servers})
        return [f"{server.name}.test" for server in servers]

    fleet = Fleet(lab, get_hosts=publish_names)
    fleet.start_servers()
    operator = Operator(lab, fleet.directory)
    operator.wait_for_pool()
    machine = fleet.servers[1]
    for server in fleet.servers[::2]:
        server.wired.set_profile(dataclasses.replace(WIRED, delay_ms=10))
    machine.process.terminate()
    machine.wired.attach(lab.internet)
    machine.start()
    publish_names(fleet.servers)
    phones = [fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in "abc"]
    time.sleep(3)  # The phones adopt the new address.

    machine.process.terminate()
    server_option = f"--server=new={machine.wired.ipv4}:7400,zone=zone1"
    operator.check_command("pool", "add", "--no-wait", server_option)
    machine.state_directory = fleet.directory / "servers" / "new"
    machine.start()
    time.sleep(3)
    streams = phones[0].start_group_call(phones[1:], phones[:2])
    time.sleep(2)
    start_time = time.monotonic()
    time.sleep(12)
    reports = [stream.get_report(start_time) for stream in streams]
    print([(round(report.on_time_ratio, 3), report.gap_ms) for report in reports])
    assert min(report.on_time_ratio for report in reports) >= MIN_ON_TIME_RATIO
