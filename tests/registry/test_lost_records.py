"""Running phones replace the records that their pool has lost."""

import shutil
import time


def test_running_phone_has_a_record_after_all_disks_were_erased(loopback_pool, alice, bob):
    bob.start_up()
    time.sleep(3)  # Its relay bindings update the record.
    while loopback_pool.servers:
        loopback_pool.servers.pop().kill()
    for path in list(loopback_pool.fleet_directory.glob("servers/*/data")):
        shutil.rmtree(path)
    loopback_pool.start_servers()
    time.sleep(30)
    assert alice.start_command("lookup", "bob").wait_for_exit(60) == 0
