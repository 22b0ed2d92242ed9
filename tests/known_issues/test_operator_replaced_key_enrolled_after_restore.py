"""A key that was enrolled and replaced after the backup can be enrolled again after a restore.

Expected: a revoked key can never be enrolled again.
"""

import json
import shutil

import pytest

pytestmark = pytest.mark.xfail(reason="operator-8")


def test_replaced_key_is_not_enrolled_after_restore(loopback_pool, run_roamlink, tmp_path):
    fleet_option = f"--fleet-dir={loopback_pool.fleet_directory}"
    ignored = shutil.ignore_patterns("data")
    backup = shutil.copytree(loopback_pool.fleet_directory, tmp_path / "backup", ignore=ignored)
    bob = loopback_pool.add_device("bob")
    bob.start_up().terminate()
    key = json.loads(run_roamlink("fleet", "list", "--json", fleet_option).stdout)["public_key"]
    run_roamlink("fleet", "enroll", "--replace", "bob", fleet_option)
    bob.start_up().terminate()

    run_roamlink("pool", "sync", f"--fleet-dir={backup}")
    arguments = ["eve", "--public-key", key, f"--fleet-dir={backup}"]
    run_roamlink("fleet", "enroll", *arguments, expected_status=1)
