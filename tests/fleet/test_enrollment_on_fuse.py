"""An enrollment is durable on a file system that ignores syncfs."""

import os
import subprocess
from pathlib import Path


def test_enrollment_syncs_each_file(tmp_path, build_directory, fleet_directory):
    library, log_path = tmp_path / "preload.so", tmp_path / "synced"
    source = Path(__file__).with_name("fuse_syncs.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    command = [build_directory / "bin/roamlink", "fleet", "enroll", "--no-publish", "alice"]
    environment = os.environ | {"LD_PRELOAD": str(library), "SYNC_LOG_PATH": str(log_path)}
    subprocess.run([*command, "--fleet-dir", fleet_directory], env=environment, check=True)

    state_directory = fleet_directory / "devices" / "alice"
    expected_paths = {state_directory.parent, state_directory, *state_directory.iterdir()}
    assert len(expected_paths) > 2
    assert expected_paths <= set(map(Path, log_path.read_text().splitlines()))
