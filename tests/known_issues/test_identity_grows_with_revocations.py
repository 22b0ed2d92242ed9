"""Each `identity` holds all revocations, so replacing N phones writes N * N * 18 bytes."""

import subprocess

import pytest

from lab.sandbox import find_program

DEVICE_COUNT = 1000
MAX_BYTES_PER_DEVICE = 4096


@pytest.mark.parametrize(
    "is_replaced", [False, pytest.param(True, marks=pytest.mark.xfail(reason="ops10-8"))]
)
def test_fleet_directory_size_is_linear_in_the_device_count(stopped_pool, is_replaced):
    directory = stopped_pool.fleet_directory
    names = [f"phone{index}" for index in range(DEVICE_COUNT)]
    command = [
        find_program("roamlink"),
        "fleet",
        "enroll",
        "--no-publish",
        "--fleet-dir",
        directory,
    ]
    subprocess.run([*command, *names], check=True, capture_output=True)
    if is_replaced:
        subprocess.run([*command, "--replace", *names], check=True, capture_output=True)
    size = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
    assert size < DEVICE_COUNT * MAX_BYTES_PER_DEVICE
