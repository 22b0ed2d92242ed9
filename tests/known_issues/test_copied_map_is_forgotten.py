"""A phone must follow a copied map of a rebuilt pool, also after one failed write."""

import shutil
import subprocess
from contextlib import contextmanager, nullcontext

import pytest
from operator_support import create_pool, format_server_option, poll_until


@contextmanager
def make_immutable(path):
    if subprocess.run(["chattr", "+i", path], check=False).returncode != 0:
        pytest.skip(f"the file system of {path} has no immutable attribute")
    try:
        yield
    finally:
        subprocess.run(["chattr", "-i", path], check=True)


@pytest.mark.parametrize("has_write_error", [True, False])
def test_phone_registers_with_a_pool_rebuilt_from_an_outdated_backup(lab, has_write_error):
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "lost")
    operator.create_backup()
    alice = operator.deploy_phone("alice")
    operator.check_command("fleet", "revoke", "lost")
    alice.start()
    stored_map_path = alice.state_directory / "newest-pool-map"
    assert poll_until(stored_map_path.exists, timeout_s=10)
    alice.process.terminate()

    for server in servers:
        server.process.kill()
    operator.restore_backup()
    new_servers = [operator.create_server(f"n{index}") for index in range(3)]
    operator.check_command("pool", "add", "--no-wait", *map(format_server_option, new_servers))
    for server in new_servers:
        operator.deploy_server(server)
    operator.check_command("pool", "remove", "--lost", *(server.name for server in servers))

    shutil.copy(operator.fleet_directory / "pool-map", alice.state_directory)
    with make_immutable(stored_map_path) if has_write_error else nullcontext():
        alice.start()
        alice.process.terminate()
    shutil.copy(operator.fleet_directory / "pool-map", alice.state_directory)
    alice.start(wait_for="ready")
    assert poll_until(lambda: alice.process.get_events("registered"), timeout_s=10)
