"""Steps and assertions shared by the call tests."""

import time

from lab import Nat


def add_pair(fleet, wifi_nat=Nat.PORT_PRESERVING, lte_nat=Nat.PORT_PRESERVING, mesh=None):
    """Add alice and bob, each with a separate Wi-Fi and LTE network."""
    lab = fleet.lab
    return [
        fleet.add_phone(name, wifi=lab.add_wifi(wifi_nat), lte=lab.add_lte(lte_nat), mesh=mesh)
        for name in ("alice", "bob")
    ]


def assert_call_continues(call):
    """New frames arrive both ways, on the first handshake, and none ever broke a promise."""
    call.wait_for_audio()
    assert call.get_violations() == {}
    assert call.process.get_events("call_closed") == []
    caller, callee = (stream.sender.host for stream in call.streams)
    assert caller.get_peer_status(callee)["handshake_count"] == 1
    assert callee.get_peer_status(caller)["handshake_count"] == 1


def wait_for_direct_path(call, **fields):
    """Wait until both directions use a direct path."""
    for stream in call.streams:
        sender, receiver = stream.sender.host, stream.receiver.host
        sender.wait_for_path(receiver, is_relayed=False, role="active", **fields)


def print_gaps(call, fault_time):
    """Show the gaps in `pytest -rP`. Their bound needs an idle machine; see bench/lab."""
    for stream in call.streams:
        print(f"{stream.name}: gap {stream.get_report(fault_time - 0.1).gap_ms} ms")


def kill_servers(servers):
    for server in servers:
        server.process.kill()


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))
