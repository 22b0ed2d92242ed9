"""Steps shared by the tests of restrictive networks."""

import contextlib
import filecmp
import random

from call_checks import assert_call_continues

from lab import Fleet, Nat


@contextlib.contextmanager
def run_transfer(sender, receiver, size_bytes=1_000_000):
    """A transfer starts before the block, and must deliver an identical file after it."""
    directory = sender.sandbox.output_directory
    path = directory / f"file{len(list(directory.glob('file*.bin')))}.bin"
    path.write_bytes(random.Random(path.name).randbytes(size_bytes))
    transfer = sender.start_transfer(receiver, path)
    transfer.wait_for_event("transfer_started", timeout_s=60)
    yield
    transfer.wait_for_success(timeout_s=60)
    assert filecmp.cmp(path, receiver.receive_directory / path.name, shallow=False)


def assert_file_arrives(sender, receiver, size_bytes=300_000):
    with run_transfer(sender, receiver, size_bytes):
        pass


def assert_call_and_files_continue(call):
    """A file crosses in each direction beside the call."""
    for stream in call.streams:
        assert_file_arrives(stream.sender.host, stream.receiver.host)
    assert_call_continues(call)


def add_remote_peer(fleet):
    """Add bob, on an IPv4 cellular network that has no direct path to any NAT."""
    return fleet.add_phone("bob", lte=fleet.lab.add_lte(Nat.SYMMETRIC))


def get_link_names(phone):
    return sorted(link["name"] for link in phone.run_command("status")["links"])


def create_named_fleet(lab, name_server):
    """Start dual-stack servers with the host names server1.test and so on."""

    def publish_names(servers):
        name_server.serve(
            {f"{server.name}.test": [server.wired.ipv4, server.wired.ipv6] for server in servers}
        )
        return [f"{server.name}.test" for server in servers]

    fleet = Fleet(lab, get_hosts=publish_names)
    fleet.start_servers()
    return fleet
