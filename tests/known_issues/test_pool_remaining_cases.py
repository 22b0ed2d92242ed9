"""What remains of the bug of a pool that grew from one server."""

import shutil

import pytest
from registry_support import Pool, drop_replication_input, run_lookup

pytestmark = pytest.mark.xfail(reason="registry-1")


def test_phone_with_map_of_one_server_ignores_server_with_old_state_directory(lab):
    """R2: the phone was off while the pool grew, and the first server is restored and cut off."""
    pool = Pool(lab, 1)
    first = pool.servers[0]
    backup = shutil.copytree(first.state_directory, lab.output_directory / "backup")
    shutil.rmtree(backup / "data", ignore_errors=True)
    old_phone = pool.fleet.add_phone("old", wired=lab.internet, start=False)
    others = pool.add_pending_servers("server2", "server3")
    pool.run_command("finish")
    pool.fleet.add_phone("bob", wired=lab.internet)
    first.process.kill()
    first.state_directory = backup
    drop_replication_input(first, others)
    first.start()
    assert "never registered" not in run_lookup(old_phone, "bob").get("error", "")
