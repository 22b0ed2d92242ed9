"""Files in deep directories take one descriptor for each component.

Bob has the usual limit of 1,024 descriptors. Alice sends 64 files with names of about 200 bytes.
"""

import resource

import pytest
from files_support import write_directory

FILE_COUNT = 64


def assert_files_arrive(alice, bob, tmp_path, depth):
    write_directory(tmp_path.joinpath("tree", *["ab"] * depth), FILE_COUNT, 10_000)
    receiver = bob.start_receiver()
    receiver.get_system_process().rlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    send = alice.start_command("send", "bob", tmp_path / "tree")
    assert send.wait_for_exit(60) == 0, send.read_stderr()


@pytest.mark.xfail(reason="store9-20")
def test_files_below_60_directories(alice, bob, tmp_path):
    assert_files_arrive(alice, bob, tmp_path, 60)
