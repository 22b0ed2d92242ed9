"""Relayed calls during a change of the pool's servers."""

import time

import pytest

from tests.known_issues.operator_support import create_pool_with_pending_servers


@pytest.mark.parametrize("uses_tcp", [False, True], ids=["udp", "tcp"])
def test_relayed_call_survives_the_replacement_of_all_servers(lab, uses_tcp):
    operator, servers, _, (alice, bob) = create_pool_with_pending_servers(lab, uses_tcp)
    call = alice.start_call(bob)
    call.wait_for_audio()

    start_time = time.monotonic()
    operator.check_command("pool", "remove", *(server.name for server in servers))
    for server in servers:
        server.process.kill()
    time.sleep(3)
    # The limit leaves a margin for a loaded machine. A call without a relay stays silent for 7 s.
    assert call.forward.get_report(start_time, time.monotonic() - 0.5).gap_ms <= 1000


@pytest.mark.parametrize("uses_tcp", [False, True], ids=["udp", "tcp"])
def test_relayed_call_survives_the_cancellation_of_a_replacement(lab, uses_tcp):
    operator, servers, new_servers, (alice, bob) = create_pool_with_pending_servers(lab, uses_tcp)
    call = alice.start_call(bob)
    call.wait_for_audio()
    operator.check_command("pool", "remove", "--no-wait", *(server.name for server in servers))
    time.sleep(5)

    start_time = time.monotonic()
    operator.check_command("pool", "remove", *(server.name for server in new_servers))
    time.sleep(3)
    for stream in (call.forward, call.backward):
        assert stream.get_report(start_time, time.monotonic() - 0.5).gap_ms <= 300
