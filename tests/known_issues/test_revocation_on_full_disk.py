"""A phone stores a revocation although its disk is full, or nearly so."""

import contextlib
import shutil

import pytest

from lab import wait_until
from lab.loopback import find_free_ports
from lab.sandbox import find_program
from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = requires_root


@pytest.mark.parametrize(("size_kib", "is_filled"), [(2600, False), (8000, True)])
def test_revocation_survives_a_restart(alice, bob, tmp_path, size_kib, is_filled):
    pool = alice.pool
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", f"-osize={size_kib}k", "disk") as disk:
        alice.state_directory = shutil.copytree(alice.state_directory, disk / "alice")
        port = find_free_ports(1)
        up = alice.start_receiver(f"--port={port}")
        bob.start_call("alice", "--silent").terminate()
        wait_until((alice.state_directory / "transfers" / "reserve-7").exists, "the reserve")
        if is_filled:
            with contextlib.suppress(OSError):
                (disk / "filler").write_bytes(bytes(size_kib << 10))
        map_path = alice.state_directory / "newest-pool-map"
        assert not map_path.exists()
        options = [f"--fleet-dir={pool.fleet_directory}", "bob"]
        pool.start_process(find_program("roamlink"), "fleet", "revoke", *options).wait_for_success()
        wait_until(lambda: map_path.exists() or "forgets" in up.read_stderr(), "the new pool map")
        up.kill()
        for server in pool.servers:
            server.kill()

        alice.start_command("up", f"--port={port}").wait_for_event("ready")
        call = bob.start_command(
            "call", "alice", "--silent", "--duration=1", f"--peer-address=alice=127.0.0.1:{port}"
        )
        call.wait_for_exit(60)
        assert not call.get_events("call_connected"), up.read_stderr()
