"""A `chmod -R` job on the receive directory fails an intact file with `hash_mismatch`.

A job runs `chmod -R g+r` on the receive directory every 10 ms, so that another user can read the
files. It changes no byte, and not even a mode. The period only has to be shorter than one
read-back.
"""

import pytest
from files_support import write_random_file


def assert_file_is_delivered(alice, bob, tmp_path, command):
    source = write_random_file(tmp_path / "map.bin", 200_000_000)
    bob.start_receiver()
    loop = f'while true; do {command} "$0"; sleep 0.01; done'
    bob.pool.start_process("sh", "-c", loop, bob.receive_directory)
    send = alice.start_command("send", "bob", source)
    assert send.wait_for_exit(100) == 0, send.read_stderr()
    assert (bob.receive_directory / "map.bin").read_bytes() == source.read_bytes()


@pytest.mark.xfail(reason="store9-8")
def test_file_is_delivered_beside_chmod(alice, bob, tmp_path):
    assert_file_is_delivered(alice, bob, tmp_path, "chmod -R g+r")
