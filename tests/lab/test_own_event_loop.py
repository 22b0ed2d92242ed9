"""The example that runs the sans-I/O core from the public headers alone."""

import filecmp
import random

from network_checks import add_remote_peer

from lab.sandbox import BUILD_DIRECTORY


def test_core_on_an_application_socket_sends_a_file_through_nats(lab, fleet, tmp_path):
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    path = tmp_path / "map.bin"
    path.write_bytes(random.Random(1).randbytes(1_000_000))
    program = BUILD_DIRECTORY / "examples" / "example_own_event_loop"
    alice.run_process(program, alice.state_directory, "bob", path)
    assert filecmp.cmp(path, bob.receive_directory / path.name, shallow=False)
