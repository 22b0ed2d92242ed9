"""A sender on a full Btrfs stores, delivers and confirms files."""

import contextlib
import os
import shutil
import subprocess

import pytest

from tests.transfer.loop_disk import mount_file_system, requires_loop_devices

pytestmark = [
    requires_loop_devices,
    pytest.mark.skipif(shutil.which("mkfs.btrfs") is None, reason="needs btrfs-progs"),
]
FILE_COUNT = 20


@pytest.fixture
def photos(tmp_path):
    directory = tmp_path / "photos"
    directory.mkdir()
    for index in range(FILE_COUNT):
        (directory / f"{index}.jpg").write_bytes(os.urandom(10_000))
    return directory


@contextlib.contextmanager
def mount_btrfs(device, tmp_path, *options):
    image_path = tmp_path / "image"
    with image_path.open("wb") as image:
        image.truncate(128 << 20)
    subprocess.run(["mkfs.btrfs", *options, image_path], check=True, capture_output=True)
    with mount_file_system(device.state_directory / "transfers", "-o", "loop", image_path) as path:
        image_path.unlink()
        yield path


def fill_file_system(directory):
    for _ in range(3):
        with contextlib.suppress(OSError), (directory / "filler").open("ab", buffering=0) as file:
            for block_size in (1 << 20, 4096, 512):
                with contextlib.suppress(OSError):
                    while True:
                        file.write(bytes(block_size))
        subprocess.run(["sync", "--file-system", directory], check=True)


@pytest.mark.parametrize("options", [["--mixed"], []], ids=["delivery", "confirmation"])
def test_queued_files_are_sent_from_a_full_disk(alice, bob, tmp_path, photos, options):
    bob.start_receiver().terminate()
    with mount_btrfs(alice, tmp_path, *options) as directory:
        alice.run_command("send", "bob", photos, "--timeout=0.5", expected_status=1)
        fill_file_system(directory)
        bob.start_receiver()
        send = alice.start_command("send", "bob", photos)
        assert send.wait_for_exit() == 0, send.read_stderr()
    assert len(list(bob.receive_directory.glob("photos/*.jpg"))) == FILE_COUNT


def test_whole_state_directory_on_a_full_disk(alice, bob, tmp_path, photos):
    bob.start_receiver().terminate()
    original = shutil.copytree(alice.state_directory, tmp_path / "original")
    with mount_btrfs(alice, tmp_path, "--mixed") as directory:
        alice.state_directory = shutil.copytree(original, directory / "state")
        alice.start_up().terminate()
        fill_file_system(directory)
        bob.start_receiver()
        alice.run_command("send", "bob", photos)
    assert len(list(bob.receive_directory.glob("photos/*.jpg"))) == FILE_COUNT
