"""The valid replacement of a lost phone is reported as revoked, or is revoked."""

import shutil
import time

import pytest
from groups_support import Application
from operator_support import (
    can_call,
    create_pool,
    format_server_option,
    has_event,
    poll_until,
    wait_for_result,
)


def start_connected_phones(lab):
    """Return the operator, the servers, and alice and bob after a call between them."""
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob")
    alice = operator.deploy_phone("alice", lte=lab.add_lte())
    bob = operator.deploy_phone("bob")
    alice.start()
    bob.start()
    assert can_call(alice, "bob")
    return operator, servers, alice, bob


def replace_bob(operator):
    operator.check_command("fleet", "enroll", "--replace", "bob")
    replacement = operator.deploy_phone("bob", "replacement")
    replacement.start()
    return replacement


def rebuild_pool_from_backup(operator, servers):
    for server in servers:
        server.process.kill()
    operator.restore_backup()
    new_servers = [operator.create_server(f"n{index}") for index in range(3)]
    operator.check_command("pool", "add", "--no-wait", *map(format_server_option, new_servers))
    for server in new_servers:
        operator.deploy_server(server)
    operator.check_command("pool", "remove", "--lost", *(server.name for server in servers))


def restart_with_copied_map(operator, phone):
    phone.process.terminate()
    shutil.copy(operator.fleet_directory / "pool-map", phone.state_directory)
    phone.start(wait_for="ready")


@pytest.mark.parametrize("has_connection", [False, True])
def test_file_that_is_sent_after_the_replacement_arrives(lab, tmp_path, has_connection):
    operator, _, alice, bob = start_connected_phones(lab)
    bob.wifi.fail()
    if not has_connection:
        alice.process.terminate()
        alice.start()
    alice.lte.fail()
    replacement = replace_bob(operator)
    path = tmp_path / "map.bin"
    path.write_bytes(bytes(100_000))
    send = alice.start_command("send", "bob", path)
    time.sleep(2)
    alice.lte.restore()
    result = wait_for_result(send)
    assert poll_until((replacement.receive_directory / path.name).exists, 10), result.stderr


@pytest.mark.parametrize("is_replaced", [False, True])
def test_call_connects_when_the_first_link_comes_up(lab, is_replaced):
    operator, _, alice, bob = start_connected_phones(lab)
    if is_replaced:
        bob.process.terminate()
        replace_bob(operator)
    time.sleep(2)  # Alice downloads the map.
    alice.process.terminate()
    alice.lte.fail()
    alice.start(wait_for="ready")
    call = alice.start_command("call", "bob", "--silent", "--duration=1")
    time.sleep(4)
    alice.lte.restore()
    result = wait_for_result(call)
    assert has_event(result, "call_connected"), result.stderr


@pytest.mark.parametrize("is_replaced", [False, True])
def test_member_joins_a_group_on_a_mesh_when_it_comes_into_range(lab, is_replaced):
    operator, _, alice, bob = start_connected_phones(lab)
    if is_replaced:
        bob.process.terminate()
        bob = replace_bob(operator)
    time.sleep(2)  # Alice downloads the map.
    mesh = lab.add_mesh()
    for phone in (alice, bob):
        phone.process.terminate()
        phone.add_links(wifi=None, lte=None, mesh=mesh, wired=None)
    lab.fail_links(alice.lte, bob.wifi, bob.mesh)
    owner, member = (Application(phone, wait_for=None) for phone in (alice, bob))
    call = owner.run_request("open_group_call", members=["bob"])
    time.sleep(4)
    bob.mesh.restore()
    assert poll_until(lambda: member.get_events("IncomingCall"), 20), owner.get_member_states(call)


def test_replacement_survives_a_rebuild_from_an_outdated_backup(lab):
    """Follows the steps of docs/registry.md for the loss of all servers."""
    operator, servers, alice, bob = start_connected_phones(lab)
    operator.create_backup()
    bob.process.kill()
    replacement = replace_bob(operator)
    rebuild_pool_from_backup(operator, servers)
    for phone in (alice, replacement):
        restart_with_copied_map(operator, phone)
    replacement.process.wait_for_event("registered")
    operator.check_command("pool", "sync")
    assert poll_until(lambda: can_call(alice, "bob"), timeout_s=5)

    shutil.copy(operator.fleet_directory / "pool-map", bob.state_directory)
    assert "revoked" in wait_for_result(bob.start_command("lookup", "alice")).stderr


@pytest.mark.parametrize(
    "name", ["dave", pytest.param("carol", marks=pytest.mark.xfail(reason="ops10-9"))]
)
def test_phone_that_is_enrolled_after_a_rebuild_can_call(lab, name):
    operator, servers, alice, _ = start_connected_phones(lab)
    operator.create_backup()
    operator.check_command("fleet", "enroll", "carol")
    operator.check_command("fleet", "revoke", "carol")
    time.sleep(2)  # Alice downloads the map.
    rebuild_pool_from_backup(operator, servers)
    restart_with_copied_map(operator, alice)
    operator.check_command("pool", "sync")
    operator.check_command("fleet", "enroll", name)
    phone = operator.deploy_phone(name)
    phone.start()
    assert can_call(phone, "alice")
