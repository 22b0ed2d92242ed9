"""A relay's virtual machine is paused, and the listener's address changes owner meanwhile.

Expected (P1): ciphertext to that address stops within 5 s of the change.
"""

import struct
import subprocess
import time
from pathlib import Path

import pytest

from lab import Fleet, Nat
from lab.sandbox import find_program

LIBRARY_SOURCE_PATH = Path(__file__).with_name("paused_clock_library.c")
PADDING_SIZE = 400
LEASE_S = 5


@pytest.mark.xfail(reason="core11-6")
def test_resumed_relay_sends_no_media_to_a_former_address(lab, tmp_path):
    library_path, state_path = tmp_path / "clock.so", tmp_path / "clock-state"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, LIBRARY_SOURCE_PATH], check=True)
    state_path.write_bytes(bytes(16))
    fleet = Fleet(lab)
    environment = ["env", f"LD_PRELOAD={library_path}", f"CLOCK_STATE_PATH={state_path}"]
    program = find_program("roamlink-server")
    processes = [
        server.start_process(*environment, program, "--state-dir", server.state_directory)
        for server in fleet.servers
    ]
    new_owner = lab.add_host("new-owner", wired=lab.internet).wired
    new_owner.start_capture()
    alice, bob = (fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("a", "b"))
    alice.voice_padding_size = PADDING_SIZE
    alice.start_call(bob).wait_for_audio()

    for process in processes:
        process.pause()
    pause_time_ns = time.time_ns()
    time.sleep(1)
    change_time = new_owner.take_over_address(bob.lte.network)
    time.sleep(LEASE_S + 1)
    with state_path.open("r+b") as file:
        file.write(struct.pack("2q", time.time_ns() - pause_time_ns, time.time_ns()))
    for process in processes:
        process.resume()
    time.sleep(1)
    media = [packet for packet in new_owner.read_capture() if len(packet.payload) > PADDING_SIZE]
    times_s = [round(packet.time - change_time, 2) for packet in media if not packet.is_sent]
    print(times_s)
    assert times_s == []
