"""`send --timeout` does not expire while an end hashes the file's acknowledged bytes."""

import subprocess
from pathlib import Path

from lab.sandbox import find_program
from tests.known_issues.files_support import (
    MIB,
    start_up_with_library,
    wait_for_progress,
    write_random_file,
)

LIBRARY_SOURCE = Path(__file__).parent / "tools" / "slow_reads.c"
HASHED_SIZE = 32 * MIB
"""LIBRARY_SOURCE reads it in 3.4 s."""
TIMEOUT_S = 2


def test_repeated_send_resumes_from_slow_source(alice, bob, tmp_path):
    library = tmp_path / "preload.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, LIBRARY_SOURCE], check=True)
    source = write_random_file(tmp_path / "video.bin", HASHED_SIZE + 16 * MIB)
    command = ["env", f"LD_PRELOAD={library}", find_program("roamlink"), "send", "--json"]
    command += ["--state-dir", alice.state_directory, "bob", source]
    bob.start_receiver()
    interrupted = alice.pool.start_process(*command)
    wait_for_progress(interrupted, HASHED_SIZE)
    interrupted.terminate()

    resumed = alice.pool.start_process(*command, "--timeout", TIMEOUT_S)
    assert resumed.wait_for_exit(60) == 0, resumed.read_stderr()


def test_send_waits_for_verification_on_slow_receiver(alice, bob, tmp_path):
    source = write_random_file(tmp_path / "video.bin", HASHED_SIZE)
    start_up_with_library(bob, tmp_path, LIBRARY_SOURCE, "--receive-dir", bob.receive_directory)
    send = alice.start_command("send", "bob", source, "--timeout", TIMEOUT_S)
    assert send.wait_for_exit(60) == 0, send.read_stderr()
