"""Relayed calls during a change of the pool's servers."""

import time

import pytest

from lab import Nat
from tests.known_issues.operator_support import create_pool, format_server_option


@pytest.mark.parametrize("uses_tcp", [False, True], ids=["udp", "tcp"])
def test_relayed_call_survives_the_replacement_of_all_servers(lab, uses_tcp):
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob")
    alice, bob = (
        operator.deploy_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob")
    )
    for phone in (alice, bob):
        if uses_tcp:
            phone.lte.block_udp()
        phone.start()
    call = alice.start_call(bob)
    call.wait_for_audio()
    new_servers = [operator.create_server(f"n{index}") for index in range(3)]
    operator.check_command("pool", "add", "--no-wait", *map(format_server_option, new_servers))
    for server in new_servers:
        operator.deploy_server(server)
    operator.wait_for_pool()

    start_time = time.monotonic()
    operator.check_command("pool", "remove", *(server.name for server in servers))
    for server in servers:
        server.process.kill()
    time.sleep(3)
    # The limit leaves a margin for a loaded machine. A call without a relay stays silent for 7 s.
    assert call.forward.get_report(start_time, time.monotonic() - 0.5).gap_ms <= 1000
