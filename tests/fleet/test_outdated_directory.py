"""Uses a backup of the fleet directory while the pool runs."""

import json
import shutil
import socket
import subprocess

import pytest

from lab import wait_until
from lab.loopback import SERVER_PORT_COUNT, find_free_ports
from lab.sandbox import find_program


@pytest.fixture
def run_operator(run_roamlink):
    def run(directory, *arguments, **options):
        return run_roamlink(*arguments, f"--fleet-dir={directory}", **options)

    return run


@pytest.fixture
def backup(loopback_pool, alice, bob, tmp_path):
    for name in ("spare1", "spare2"):
        loopback_pool.add_device(name)
    ignored = shutil.ignore_patterns("data")
    return shutil.copytree(loopback_pool.fleet_directory, tmp_path / "backup", ignore=ignored)


def expect_revoked(device):
    errors = device.run_command("lookup", "spare1", expected_status=1).read_stderr()
    assert "certificate was revoked" in errors


def expect_serial_revoked(directory, serial):
    """Relays, and requests that carry no certificate, are refused only by the serial."""
    assert serial.to_bytes(4, "big") in (directory / "pool-map").read_bytes()


@pytest.mark.parametrize(
    "arguments",
    [
        ["fleet", "revoke", "alice"],
        ["fleet", "enroll", "--replace", "alice"],
        ["pool", "remove", "server0"],
        ["pool", "publish"],
        ["pool", "status"],
    ],
    ids=" ".join,
)
def test_outdated_directory_is_refused(loopback_pool, backup, run_operator, arguments):
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", "bob")
    pool_map = (backup / "pool-map").read_bytes()
    assert "outdated" in run_operator(backup, *arguments, expected_status=1).stderr
    assert (backup / "pool-map").read_bytes() == pool_map


def test_maps_signed_offline_readmit_nobody_and_sync_keeps_every_revocation(
    loopback_pool, alice, bob, backup, run_operator
):
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", "bob")
    for name in ("alice", "spare2"):  # The same epoch as the pool's, and then a higher one.
        run_operator(backup, "fleet", "revoke", "--no-publish", name)
        assert "outdated" in run_operator(backup, "pool", "publish", expected_status=1).stderr
    expect_revoked(bob)

    run_operator(backup, "pool", "sync")
    records = map(json.loads, run_operator(backup, "fleet", "list", "--json").stdout.splitlines())
    assert [each["name"] for each in records if each["revoked"]] == ["alice", "bob", "spare2"]
    expect_revoked(alice)


def test_devices_enrolled_after_the_backup_keep_working_and_can_be_revoked(
    loopback_pool, backup, run_operator
):
    carol = loopback_pool.add_device("carol")
    carol.start_up().terminate()
    run_operator(backup, "fleet", "enroll", "dave")
    run_operator(backup, "fleet", "revoke", "dave")
    carol.run_command("lookup", "carol")

    run_operator(backup, "fleet", "revoke", "carol")
    expect_revoked(carol)


def list_devices(run_operator, directory):
    lines = run_operator(directory, "fleet", "list", "--json").stdout.splitlines()
    return {record["name"]: record for record in map(json.loads, lines)}


def test_sync_imports_every_registered_certificate(loopback_pool, backup, run_operator):
    names = [f"{index}-{'x' * 60}" for index in range(60)]  # More than one reply of each server.
    for name in names:
        loopback_pool.add_device(name).start_up().terminate()
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", names[0])
    run_operator(backup, "pool", "sync")
    expected = list_devices(run_operator, loopback_pool.fleet_directory)
    assert list_devices(run_operator, backup) == expected

    key = expected[names[0]]["public_key"]
    result = run_operator(backup, "fleet", "enroll", "eve", "--public-key", key, expected_status=1)
    assert "already belongs" in result.stderr


@pytest.mark.parametrize("has_registered", [False, True])
@pytest.mark.parametrize("command", [["revoke"], ["enroll", "--replace"]], ids=" ".join)
def test_key_that_was_revoked_after_the_backup_is_not_enrolled_again(
    loopback_pool, backup, run_operator, command, has_registered
):
    carol = loopback_pool.add_device("carol")
    if has_registered:
        carol.start_up().terminate()
    key = list_devices(run_operator, loopback_pool.fleet_directory)["carol"]["public_key"]
    run_operator(loopback_pool.fleet_directory, "fleet", *command, "carol")
    if "--replace" in command:
        carol.start_up().terminate()

    run_operator(backup, "pool", "sync")
    result = run_operator(backup, "fleet", "enroll", "eve", "--public-key", key, expected_status=1)
    assert "already belongs" in result.stderr


def test_first_publication_stores_the_revocations_of_an_earlier_release(
    loopback_pool, backup, run_operator
):
    directory = loopback_pool.fleet_directory
    loopback_pool.add_device("carol")
    key = list_devices(run_operator, directory)["carol"]["public_key"]
    run_operator(directory, "fleet", "revoke", "--no-publish", "carol")
    (directory / "unverified-revocations").unlink()  # Earlier releases wrote none.
    run_operator(directory, "pool", "publish")

    run_operator(backup, "pool", "sync")
    result = run_operator(backup, "fleet", "enroll", "eve", "--public-key", key, expected_status=1)
    assert "already belongs" in result.stderr


def test_registered_name_is_not_certified_twice(loopback_pool, backup, run_operator):
    loopback_pool.add_device("carol").start_up().terminate()
    result = run_operator(backup, "fleet", "enroll", "carol", expected_status=1)
    assert "already enrolled" in result.stderr
    result = run_operator(backup, "fleet", "enroll", "--skip-enrolled", "carol", "dave")
    assert "1 enrolled, 1 skipped" in result.stdout


@pytest.mark.parametrize("syncs_first", [False, True])
@pytest.mark.parametrize("command", [["revoke"], ["enroll", "--replace"]], ids=" ".join)
def test_offline_revocation_does_not_miss_a_replacement_phone(
    loopback_pool, bob, backup, run_operator, command, syncs_first
):
    run_operator(loopback_pool.fleet_directory, "fleet", "enroll", "--replace", "bob")
    bob.start_up().terminate()
    replacement_serial = list_devices(run_operator, loopback_pool.fleet_directory)["bob"]["serial"]

    if syncs_first:
        run_operator(backup, "pool", "sync")
    run_operator(backup, "fleet", *command, "--no-publish", "bob")
    run_operator(backup, "pool", "publish" if syncs_first else "sync")
    expect_revoked(bob)
    expect_serial_revoked(backup, replacement_serial)


def test_one_stale_server_does_not_verify_a_revocation(
    loopback_pool, bob, backup, run_operator, build_directory
):
    def start_server(index):
        directory = loopback_pool.fleet_directory / f"servers/server{index}"
        program = build_directory / "bin/roamlink-server"
        server = loopback_pool.start_process(program, "--state-dir", directory)
        wait_until(lambda: server.get_system_process().connections("udp"), "the server's sockets")

    bob.start_up().terminate()
    loopback_pool.servers[2].terminate()
    run_operator(loopback_pool.fleet_directory, "fleet", "enroll", "--replace", "bob")
    bob.start_up().terminate()
    for server in loopback_pool.servers[:2]:
        server.terminate()
    start_server(2)
    shutil.copy(loopback_pool.fleet_directory / "pool-map", backup)
    errors = run_operator(backup, "fleet", "revoke", "bob", expected_status=1).stderr
    assert "no majority of its home servers" in errors

    for index in (0, 1):
        start_server(index)
    run_operator(backup, "pool", "publish")
    expect_revoked(bob)
    replacement = list_devices(run_operator, loopback_pool.fleet_directory)["bob"]
    assert list_devices(run_operator, backup)["bob"] == replacement | {"revoked": True}
    expect_serial_revoked(backup, replacement["serial"])


@pytest.mark.parametrize("command", [["revoke"], ["enroll", "--replace"]], ids=" ".join)
def test_revocation_that_only_one_server_has_stored_fails_and_takes_effect(
    loopback_pool, bob, backup, run_operator, command
):
    for server in loopback_pool.servers[:2]:
        server.kill()
    errors = run_operator(backup, "fleet", *command, "bob", expected_status=1).stderr
    assert "no majority of its home servers" in errors
    expect_revoked(bob)


@pytest.mark.parametrize("was_revoked", [False, True])
@pytest.mark.parametrize("command", [["revoke"], ["enroll", "--replace"]], ids=" ".join)
def test_revocation_covers_an_unpublished_replacement_that_never_registered(
    loopback_pool, bob, backup, run_operator, command, was_revoked
):
    directory = loopback_pool.fleet_directory
    if was_revoked:
        run_operator(directory, "fleet", "revoke", "bob")
        run_operator(backup, "pool", "sync")
    run_operator(directory, "fleet", "enroll", "--replace", "--no-publish", "bob")
    run_operator(backup, "fleet", *command, "bob")
    expect_revoked(bob)


def test_revocation_covers_both_phones_of_a_name_that_was_certified_twice(
    loopback_pool, backup, run_operator
):
    carol = loopback_pool.add_device("carol")
    run_operator(backup, "fleet", "enroll", "carol")
    run_operator(backup, "fleet", "revoke", "carol")
    expect_revoked(carol)


def test_phone_that_neither_directory_nor_pool_knows_is_revoked(
    loopback_pool, backup, run_operator
):
    carol = loopback_pool.add_device("carol")
    assert "--unknown" in run_operator(backup, "fleet", "revoke", "carol", expected_status=1).stderr
    run_operator(backup, "fleet", "revoke", "--unknown", "carol")
    expect_revoked(carol)

    run_operator(backup, "fleet", "enroll", "--replace", "carol")
    expect_revoked(carol)
    carol.state_directory = backup / "devices/carol"
    assert carol.start_up().get_events("registered")


def test_revoked_name_whose_certificate_the_pool_never_got_is_not_enrolled_again(
    loopback_pool, backup, run_operator
):
    directory = loopback_pool.fleet_directory
    loopback_pool.add_device("carol")
    key = list_devices(run_operator, directory)["carol"]["public_key"]
    run_operator(directory, "fleet", "revoke", "--no-publish", "carol")
    loopback_pool.servers[0].terminate()
    start_named_server(loopback_pool, directory, "server0")
    wait_for_stored_map(directory, "server1")

    run_operator(backup, "pool", "sync")
    arguments = ("fleet", "enroll", "carol", "--public-key", key)
    assert "already enrolled" in run_operator(backup, *arguments, expected_status=1).stderr


def test_revocation_is_published_from_a_read_only_directory(
    bob, backup, run_operator, build_directory
):
    run_operator(backup, "fleet", "revoke", "--no-publish", "bob")
    script = 'mount --bind -o ro "$1" "$1" && "$0" pool publish --fleet-dir "$1"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
    subprocess.run([*command, build_directory / "bin/roamlink", backup], check=True)
    expect_revoked(bob)


def add_server(pool, run_operator, name, port):
    run_operator(pool.fleet_directory, "pool", "add", "--no-wait", f"{name}=127.0.0.1:{port}")
    state_directory = pool.fleet_directory / "servers" / name
    server = pool.start_process(find_program("roamlink-server"), "--state-dir", state_directory)
    run_operator(pool.fleet_directory, "pool", "finish")
    return server


@pytest.mark.parametrize("source", ["copied map", "option", "reused address"])
def test_sync_restores_a_directory_none_of_whose_servers_runs(
    loopback_pool, alice, backup, run_operator, source
):
    directory = loopback_pool.fleet_directory
    old_server = json.loads(run_operator(directory, "pool", "status", "--json").stdout)["servers"][
        0
    ]
    port = find_free_ports(SERVER_PORT_COUNT)
    add_server(loopback_pool, run_operator, "new", port)
    run_operator(directory, "pool", "remove", "server0", "server1", "server2")
    for server in loopback_pool.servers:
        server.terminate()

    arguments = []
    if source == "copied map":
        shutil.copy(directory / "servers/new/newest-pool-map", backup / "pool-map")
    elif source == "option":
        assert "--server" in run_operator(backup, "pool", "sync", expected_status=1).stderr
        arguments = [f"--server=127.0.0.1:{port}"]
    else:
        add_server(loopback_pool, run_operator, "reused", old_server["address"].split(":")[1])
    run_operator(backup, "pool", "sync", *arguments)
    assert "Every server" in run_operator(backup, "fleet", "revoke", alice.name).stdout
    assert (backup / "servers/new/identity").exists()


@pytest.mark.parametrize("syncs_first", [False, True])
def test_revocation_covers_a_phone_whose_record_was_overwritten(
    loopback_pool, backup, run_operator, syncs_first
):
    carol = loopback_pool.add_device("carol")
    carol.start_up().terminate()
    run_operator(backup, "fleet", "enroll", "--no-publish", "carol")
    command = [find_program("roamlink"), "up", "--json", "--state-dir", backup / "devices/carol"]
    other_phone = loopback_pool.start_process(*command)
    other_phone.wait_for_event("registered")
    other_phone.terminate()

    if syncs_first:
        run_operator(backup, "pool", "sync")
    run_operator(backup, "fleet", "revoke", *(["--no-publish"] if syncs_first else []), "carol")
    run_operator(backup, "pool", "publish")
    expect_revoked(carol)


def start_named_server(pool, directory, name):
    program = find_program("roamlink-server")
    server = pool.start_process(program, "--state-dir", directory / "servers" / name, "--json")
    server.wait_for_event("ready")
    return server


def test_sync_keeps_an_added_server_beside_a_server_with_another_revocation(
    loopback_pool, backup, run_operator
):
    for server in loopback_pool.servers[:2]:
        server.terminate()
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", "spare1", expected_status=1)
    loopback_pool.servers[2].terminate()
    for name in ("server0", "server1"):
        start_named_server(loopback_pool, backup, name)
    port = find_free_ports(SERVER_PORT_COUNT)
    run_operator(backup, "pool", "add", "--no-wait", f"new=127.0.0.1:{port}")
    start_named_server(loopback_pool, backup, "new")
    start_named_server(loopback_pool, loopback_pool.fleet_directory, "server2")

    run_operator(backup, "pool", "sync")
    status = json.loads(run_operator(backup, "pool", "status", "--json").stdout)
    assert status["server_count"] == 4


def wait_for_stored_map(directory, name):
    expected_map = (directory / "pool-map").read_bytes()
    path = directory / "servers" / name / "newest-pool-map"
    wait_until(lambda: path.exists() and path.read_bytes() == expected_map, "the stored map")


def diverge_servers(pool, backup, run_operator, minority_commands, majority_commands):
    """Gives server2 changes of the fleet directory and the others changes of `backup`."""
    for server in pool.servers[:2]:
        server.terminate()
    for arguments in minority_commands:
        run_operator(pool.fleet_directory, *arguments)
    wait_for_stored_map(pool.fleet_directory, "server2")
    pool.servers[2].terminate()
    for name in ("server0", "server1"):
        start_named_server(pool, backup, name)
    for arguments in majority_commands:
        run_operator(backup, *arguments)
    for name in ("server0", "server1"):
        wait_for_stored_map(backup, name)
    return start_named_server(pool, pool.fleet_directory, "server2")


def make_add_command(name):
    return "pool", "add", "--no-wait", f"{name}=127.0.0.1:{find_free_ports(SERVER_PORT_COUNT)}"


def test_sync_keeps_the_majority_of_conflicting_server_lists(loopback_pool, backup, run_operator):
    minority_server = diverge_servers(
        loopback_pool,
        backup,
        run_operator,
        minority_commands=[
            ("fleet", "revoke", "--no-publish", "spare1"),
            make_add_command("minority"),
        ],
        majority_commands=[
            ("fleet", "revoke", "--no-publish", "spare2"),
            make_add_command("majority"),
        ],
    )
    directory = loopback_pool.fleet_directory
    start_named_server(loopback_pool, backup, "majority")
    for _ in range(2):
        result = run_operator(directory, "pool", "sync", expected_status=1)
        assert b"majority" in (directory / "pool-map").read_bytes()
    assert "server2 adopted a conflicting change of servers" in result.stderr

    minority_server.terminate()
    shutil.rmtree(directory / "servers/server2/data")
    (directory / "servers/server2/newest-pool-map").unlink()
    server = start_named_server(loopback_pool, directory, "server2")
    wait_until(lambda: "recovery_completed" in server.read_stderr(), "the recovery", 60)
    run_operator(directory, "pool", "sync")
    assert run_operator(directory, "fleet", "list").stdout.count("(revoked)") == 2


def test_pending_servers_do_not_outvote_active_servers(loopback_pool, backup, run_operator):
    names = ("pending0", "pending1")
    port = find_free_ports(3 * SERVER_PORT_COUNT)
    commands = [
        ("pool", "add", "--no-wait", f"{name}=127.0.0.1:{port + index * SERVER_PORT_COUNT}")
        for index, name in enumerate((*names, "majority"))
    ]
    diverge_servers(loopback_pool, backup, run_operator, commands[:2], commands[2:])
    directory = loopback_pool.fleet_directory
    for name in names:
        start_named_server(loopback_pool, directory, name)
    start_named_server(loopback_pool, backup, "majority")
    errors = run_operator(directory, "pool", "sync", expected_status=1).stderr
    assert "server2 adopted a conflicting change of servers" in errors
    assert "one server at a time" in errors
    assert b"majority" in (directory / "pool-map").read_bytes()


def test_sync_does_not_advise_replacing_several_servers(
    loopback_pool, backup, run_operator, tmp_path
):
    for server in loopback_pool.servers:
        server.terminate()
    names = ("server0", "server1", "server2")
    for name in names:
        directory = shutil.copytree(backup, tmp_path / name)
        server = start_named_server(loopback_pool, directory, name)
        run_operator(directory, *make_add_command(f"added-{name}"))
        wait_for_stored_map(directory, name)
        server.terminate()
    for name in names:
        start_named_server(loopback_pool, tmp_path / name, name)
    errors = run_operator(tmp_path / "server0", "pool", "sync", expected_status=1).stderr
    assert "server1, server2 adopted a conflicting change of servers" in errors
    assert "keep their state directories" in errors


def test_replacement_that_never_registered_is_revoked_after_a_restore(
    loopback_pool, bob, backup, run_operator
):
    run_operator(loopback_pool.fleet_directory, "fleet", "enroll", "--replace", "bob")
    run_operator(backup, "pool", "sync")
    run_operator(backup, "fleet", "revoke", "bob")
    expect_revoked(bob)


def test_sync_moves_the_revoked_identity_of_a_replaced_name(
    loopback_pool, bob, backup, run_operator
):
    run_operator(loopback_pool.fleet_directory, "fleet", "enroll", "--replace", "bob")
    bob.start_up().terminate()
    run_operator(backup, "pool", "sync")
    assert not (backup / "devices" / "bob").exists()
    assert len(list(backup.glob("replaced/bob-*/identity"))) == 1


def test_backup_is_extracted_over_later_devices_and_servers(loopback_pool, backup, run_operator):
    directory = loopback_pool.fleet_directory
    names = ("carol", "dave", "erin")
    run_operator(directory, "fleet", "enroll", *names)
    with socket.socket(type=socket.SOCK_DGRAM) as replication_socket:
        replication_socket.bind(("127.0.0.1", 0))
        port = replication_socket.getsockname()[1] - 2
        run_operator(directory, "pool", "add", "--no-wait", f"new=127.0.0.1:{port}")
        for path in ("servers/new", *(f"devices/{name}" for name in names)):
            shutil.copytree(directory / path, backup / path)
        result = run_operator(backup, "pool", "sync", expected_status=1)
    assert "was not confirmed by new;" in result.stderr
    assert not (backup / "replaced").exists()
    for command in ("enroll --skip-enrolled carol", "enroll --replace dave", "revoke erin"):
        run_operator(backup, "fleet", *command.split(), "--no-publish")
    devices, expected = (list_devices(run_operator, each) for each in (backup, directory))
    assert devices["carol"] == expected["carol"]
    assert devices["dave"]["serial"] > expected["dave"]["serial"]
    assert devices["erin"] == expected["erin"] | {"revoked": True}


def test_first_publication_stores_a_key_that_only_the_replaced_directory_has(
    loopback_pool, backup, run_operator
):
    directory = loopback_pool.fleet_directory
    loopback_pool.add_device("carol")
    key = list_devices(run_operator, directory)["carol"]["public_key"]
    run_operator(directory, "fleet", "enroll", "--replace", "--no-publish", "carol")
    # Release 0.1.0 listed only the replacement's certificate, and no unverified revocations.
    shutil.copy(backup / "certificates", directory)
    run_operator(directory, "fleet", "enroll", "--skip-enrolled", "--no-publish", "carol")
    (directory / "unverified-revocations").unlink()
    run_operator(directory, "pool", "publish")

    run_operator(backup, "pool", "sync")
    result = run_operator(backup, "fleet", "enroll", "eve", "--public-key", key, expected_status=1)
    assert "already belongs" in result.stderr


def test_offline_revocation_covers_a_replacement_of_a_name_that_never_registered(
    loopback_pool, bob, backup, run_operator
):
    run_operator(loopback_pool.fleet_directory, "fleet", "enroll", "--replace", "bob")
    run_operator(backup, "fleet", "revoke", "--no-publish", "bob")
    assert "outdated" in run_operator(backup, "pool", "publish", expected_status=1).stderr
    run_operator(backup, "pool", "sync")
    expect_revoked(bob)


def test_sync_reports_a_replacement_that_is_later_than_an_offline_revocation(
    loopback_pool, backup, run_operator
):
    run_operator(backup, "fleet", "revoke", "--no-publish", "bob")
    run_operator(loopback_pool.fleet_directory, "fleet", "enroll", "--replace", "bob")
    assert "another phone of bob" in run_operator(backup, "pool", "sync", expected_status=1).stderr
