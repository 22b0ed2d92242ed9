"""A `send` is repeated after one end has lost its transfer records."""

import os
import shutil

import pytest
from files_support import list_delivered_files, write_directory


@pytest.fixture
def photos(tmp_path):
    """A directory with one photo, and a link whose failure leaves the photo unconfirmed."""
    directory = write_directory(tmp_path / "photos", 1, 5_000_000)
    (directory / "link").symlink_to("IMG_00000.jpg")
    return directory


@pytest.mark.parametrize(
    "loss",
    [
        "receiver",
        pytest.param("receiver_and_tag", marks=pytest.mark.xfail(reason="limit-16")),
        pytest.param("sender", marks=pytest.mark.xfail(reason="limit-16")),
    ],
)
def test_repeated_send_makes_no_second_copy(alice, bob, photos, loss):
    up = bob.start_receiver()
    alice.run_command("send", "bob", photos, expected_status=1)
    up.terminate()
    shutil.rmtree((alice if loss == "sender" else bob).state_directory / "transfers")
    if loss == "receiver_and_tag":
        os.removexattr(bob.receive_directory / "photos" / "IMG_00000.jpg", "user.roamlink")

    bob.start_receiver()
    (photos / "link").unlink()
    alice.run_command("send", "bob", photos)
    assert list_delivered_files(bob.receive_directory) == ["photos/IMG_00000.jpg"]


@pytest.mark.xfail(reason="limit-13")
def test_queue_survives_the_same_damage_in_both_files(alice, bob, photos):
    bob.start_up().terminate()
    alice.run_command("send", "bob", photos, "--timeout=0.5", expected_status=1)
    for path in (alice.state_directory / "transfers").glob("transfers.db*"):
        path.write_bytes(path.read_bytes().replace(b"IMG_00000", bytes(9)))

    alice.start_up()
    names = [transfer["name"] for transfer in alice.get_status()["transfers"]]
    assert names == ["photos/IMG_00000.jpg"]
