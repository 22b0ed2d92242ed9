"""Servers that cannot know that their state is old answer lookups as if it were current."""

import shutil

import pytest

from tests.lab.registry_support import Pool, drop_replication_input, run_lookup


@pytest.mark.xfail(reason="registry-1")
def test_first_server_of_a_grown_pool_gives_no_outdated_record_as_current(lab):
    """The phone was off while the pool grew, and the first server is restored and cut off."""
    pool = Pool(lab, 1)
    first = pool.servers[0]
    old_phone = pool.fleet.add_phone("old", wired=lab.internet, start=False)
    bob = pool.fleet.add_phone("bob", wired=lab.internet)
    bob.process.terminate()
    first.process.terminate()
    backup = shutil.copytree(first.state_directory, lab.output_directory / "backup")
    first.start()
    others = pool.add_pending_servers("server2", "server3")
    pool.run_command("finish")
    bob.start()
    version = bob.process.get_events("registered")[-1]["version"]
    bob.process.terminate()
    first.process.kill()
    first.state_directory = backup
    drop_replication_input(first, others)
    first.start()
    result = run_lookup(old_phone, "bob")
    assert "error" in result or result["stale"] or result["version"] >= version


@pytest.mark.xfail(reason="ops7-4a")
def test_pool_that_lost_all_disks_does_not_report_a_phone_as_never_registered(lab):
    pool = Pool(lab)
    alice = pool.fleet.add_phone("alice", wired=lab.internet, start=False)
    pool.fleet.add_phone("bob", wired=lab.internet).process.terminate()
    for server in pool.servers:
        server.process.kill()
        shutil.rmtree(server.state_directory / "data")
    for server in pool.servers:
        server.start()
    pool.wait_until_up()
    assert "never registered" not in run_lookup(alice, "bob").get("error", "")
