"""A pool that grew from one server."""

import shutil

from registry_support import Pool, drop_replication_input, run_lookup


def test_server_with_old_state_directory_does_not_report_a_phone_as_never_registered(lab):
    """The phone was off while the pool grew, and the first server is restored and cut off."""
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
    error = run_lookup(old_phone, "bob")["error"]
    assert "never registered" not in error
    assert "only server has no valid record" in error
