"""Receive directories that are mounted late, swapped, emptied, renamed or shared."""

import contextlib
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from loop_disk import mount_file_system, requires_loop_devices, requires_root

from lab import wait_until
from tests.known_issues.files_support import (
    MIB,
    list_delivered_files,
    list_entries,
    start_up_with_library,
    wait_for_progress,
    write_random_file,
)
from tests.lab.conftest import fleet, lab  # noqa: F401

TIMEOUT_S = 60


@pytest.fixture
def card(tmp_path):
    (tmp_path / "card").mkdir()
    return tmp_path / "card"


@pytest.fixture
def report(tmp_path):
    return write_random_file(tmp_path / "report", 10)


def start_once_with_card(device, card):
    with mount_file_system(device.receive_directory, "--bind", card):
        up = device.start_receiver()
        wait_until(lambda: any(card.glob(".roamlink-*.identity")), "the identity file")
        up.terminate()


def kill_at_rename(sender, receiver, source):
    """Return a `send` whose receiver was killed as soon as `source` had its name."""
    options = ["--receive-dir", receiver.receive_directory]
    up = start_up_with_library(receiver, source.parent, "files_kill_after_rename.c", *options)
    send = sender.start_command("send", receiver.name, source)
    up.wait_for_exit()
    return send


@requires_root
def test_new_file_is_not_hidden_by_a_late_mount(alice, bob, card, report):
    start_once_with_card(bob, card)
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", report)
    assert "not mounted" in up.wait_for_event("transfer_failed")["message"]
    assert not any(bob.receive_directory.iterdir())
    with mount_file_system(bob.receive_directory, "--bind", card):
        send.wait_for_success(TIMEOUT_S)
    assert list_delivered_files(card) == ["report"]


@requires_root
def test_partial_file_resumes_after_a_late_mount(alice, bob, card, tmp_path):
    source = tmp_path / "video"
    subprocess.run(["truncate", "-s", "11M", source], check=True)
    with mount_file_system(bob.receive_directory, "--bind", card):
        options = ["--receive-dir", bob.receive_directory]
        up = start_up_with_library(bob, tmp_path, "files_block_after_first_window.c", *options)
        send = alice.start_command("send", "bob", source, "--timeout=30")
        wait_for_progress(send)
        up.kill()
    bob.start_receiver().wait_for_event("transfer_failed")
    assert not any(bob.receive_directory.iterdir())
    with mount_file_system(bob.receive_directory, "--bind", card):
        send.wait_for_success(TIMEOUT_S)
    assert list_entries(card) == ["video"]
    assert send.get_events("receiver_data_lost") == []


@requires_root
def test_lazy_unmount_as_a_file_starts_keeps_the_mount_expected(alice, bob, card, report):
    start_once_with_card(bob, card)
    with mount_file_system(bob.receive_directory, "--bind", card):
        options = ["--receive-dir", bob.receive_directory]
        up = start_up_with_library(bob, report.parent, "files_unmount_after_open.c", *options)
        (card / "unmount").touch()
        send = alice.start_command("send", "bob", report)
        assert "not mounted" in up.wait_for_event("transfer_failed")["message"]
    assert not any(bob.receive_directory.iterdir())
    with mount_file_system(bob.receive_directory, "--bind", card):
        send.wait_for_success(TIMEOUT_S)
    assert list_delivered_files(card) == ["report"]


@requires_root
def test_file_arrives_through_a_new_mount_of_its_card(alice, bob, card, tmp_path):
    source = tmp_path / "video"
    subprocess.run(["truncate", "-s", "200M", source], check=True)
    with mount_file_system(bob.receive_directory, "--bind", card):
        up = bob.start_receiver()
        send = alice.start_command("send", "bob", source)
        wait_until(lambda: any(card.glob("*.part")), "the partial file")
        up.pause()
    with mount_file_system(bob.receive_directory, "--bind", card):
        up.resume()
        send.wait_for_success(TIMEOUT_S)
    assert list_delivered_files(card) == ["video"]


@requires_root
def test_up_waits_for_a_mount_whose_mount_point_is_not_writable(alice, bob, card, report):
    start_once_with_card(bob, card)
    with mount_file_system(bob.receive_directory.parent, "-t", "tmpfs", "-o", "ro", "tmpfs"):
        up = bob.start_receiver()
        send = alice.start_command("send", "bob", report)
        assert "not mounted" in up.wait_for_event("transfer_failed")["message"]
    with mount_file_system(bob.receive_directory, "--bind", card):
        send.wait_for_success(TIMEOUT_S)
    assert list_delivered_files(card) == ["report"]


@requires_root
def test_message_names_the_file_that_gives_up_a_removed_card(alice, bob, card, report):
    start_once_with_card(bob, card)
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", report)
    message = up.wait_for_event("transfer_failed")["message"]
    Path(re.search(r"\((\S+) is missing\)", message)[1]).touch()
    send.wait_for_success(TIMEOUT_S)
    assert list_entries(bob.receive_directory) == ["report"]


@requires_root
def test_file_for_another_directory_runs_after_the_card_is_removed(alice, bob, tmp_path):
    slot_count = 32
    up = bob.start_receiver()
    alice.start_up()
    videos = write_random_file(tmp_path / "videos" / "0", 10).parent
    with mount_file_system(bob.receive_directory / "videos", "-t", "tmpfs", "tmpfs"):
        alice.run_command("send", "bob", videos)
    for index in range(slot_count):
        write_random_file(videos / str(index), 10)
    alice.start_command("send", "bob", videos)
    wait_until(lambda: len(up.get_events("transfer_failed")) == slot_count, "the waiting files")
    alice.run_command("send", "bob", write_random_file(tmp_path / "note", 10), "--timeout=9")


@requires_root
def test_another_card_is_used_at_once(alice, bob, card, report):
    start_once_with_card(bob, card)
    up = bob.start_receiver()
    with mount_file_system(bob.receive_directory, "-t", "tmpfs", "tmpfs"):
        alice.run_command("send", "bob", report)
        assert list_delivered_files(bob.receive_directory) == ["report"]
    assert up.get_events("transfer_failed") == []


@requires_root
def test_two_devices_share_a_directory_that_is_deleted(alice, bob, card, report):
    with mount_file_system(card, "-t", "tmpfs", "tmpfs"):
        alice.receive_directory = bob.receive_directory = card / "inbox"
        receivers = [alice.start_receiver(), bob.start_receiver()]
        for _ in range(2):
            alice.run_command("send", "bob", report)
            bob.run_command("send", "alice", report)
            assert list_delivered_files(card / "inbox") == ["report", "report (1)"]
            shutil.rmtree(card / "inbox")
        assert [up.get_events("transfer_failed") for up in receivers] == [[], []]
        subprocess.run(["umount", card], check=True)  # No idle receiver keeps it busy.


@requires_root
def test_file_arrives_below_a_mount_point(alice, bob, tmp_path):
    photo = write_random_file(tmp_path / "photos" / "0.jpg", 3 * MIB)
    with mount_file_system(bob.receive_directory, "-t", "tmpfs", "-o", "size=1m", "tmpfs"):
        bob.start_receiver()
        with mount_file_system(bob.receive_directory / "photos", "-t", "tmpfs", "tmpfs"):
            alice.run_command("send", "bob", photo.parent)
            assert (bob.receive_directory / "photos/0.jpg").read_bytes() == photo.read_bytes()


@requires_root
def test_file_arrives_in_a_directory_that_replaces_an_unwritable_one(alice, bob, tmp_path):
    photos = write_random_file(tmp_path / "photos" / "a.jpg", 1000).parent
    bob.start_receiver()
    with mount_file_system(bob.receive_directory / "photos", "-r", "-t", "tmpfs", "tmpfs"):
        alice.run_command("send", "bob", photos, expected_status=1)
    bob.receive_directory.rename(tmp_path / "old")
    bob.receive_directory.mkdir()
    alice.run_command("send", "bob", photos)
    assert list_delivered_files(bob.receive_directory) == ["photos/a.jpg"]


@requires_root
def test_file_arrives_in_a_directory_that_is_replaced_after_a_failed_rename(alice, bob, tmp_path):
    photos = write_random_file(tmp_path / "photos" / "a.jpg", 1000).parent
    bob.start_receiver()
    (immutable_directory := bob.receive_directory / "photos").mkdir()
    subprocess.run(["chattr", "+i", immutable_directory], check=True)
    try:
        alice.run_command("send", "bob", photos, expected_status=1)
    finally:
        subprocess.run(["chattr", "-i", immutable_directory], check=True)
    bob.receive_directory.rename(tmp_path / "old")
    bob.receive_directory.mkdir()
    alice.run_command("send", "bob", photos)
    assert list_delivered_files(bob.receive_directory) == ["photos/a.jpg"]


def test_file_that_is_moved_after_a_kill_arrives_once(alice, bob, report, tmp_path):
    send = kill_at_rename(alice, bob, report)
    (bob.receive_directory / "report").rename(tmp_path / "archived")
    bob.start_receiver()
    send.wait_for_success(TIMEOUT_S)
    assert list_entries(bob.receive_directory) == []


@requires_loop_devices
@pytest.mark.parametrize("is_moved", [False, True])
def test_send_completes_after_a_new_mount_of_exfat(alice, bob, card, report, is_moved):
    image = card.with_suffix(".img")
    subprocess.run(["truncate", "--size=64M", image], check=True)
    subprocess.run(["mkfs.exfat", image], check=True, capture_output=True)
    bob.receive_directory = card / "inbox"
    mount_arguments = ("-t", "exfat-fuse", "-o", "loop", image)
    with mount_file_system(card, *mount_arguments):
        kill_at_rename(alice, bob, report).terminate()
        subprocess.run(["umount", card], check=True)
    with mount_file_system(card, *mount_arguments):
        (card / "archive").mkdir()  # It takes the former inode number of the receive directory.
        if is_moved:
            (card / "inbox/report").rename(card / "archive/report")
        up = bob.start_receiver()
        alice.run_command("send", "bob", report)
        up.terminate()
        assert list_delivered_files(card / "inbox") == ["report"]


def test_removed_subdirectory_alters_no_name(alice, bob, tmp_path):
    for index in range(500):
        write_random_file(tmp_path / "photos" / f"12:{index}", 10)
    directory = bob.receive_directory / "photos"
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", tmp_path / "photos")
    deadline = time.monotonic() + 10
    while send.is_running and time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            for path in directory.iterdir():
                path.unlink()
            directory.rmdir()
        time.sleep(0.0001)
    paths = [event["path"] for event in up.get_events("file_received")]
    assert paths
    assert [path for path in paths if not path.startswith(f"{directory}/12:")] == []


def test_renamed_receive_directory_keeps_no_partial_file(lab, fleet, tmp_path):  # noqa: F811
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    send = alice.start_command("send", "bob", write_random_file(tmp_path / "report", 8 * MIB))
    wait_for_progress(send)
    renamed_directory = bob.receive_directory.rename(tmp_path / "renamed")
    send.wait_for_success(TIMEOUT_S)
    assert list_delivered_files(bob.receive_directory) == ["report"]
    assert list(renamed_directory.glob(".roamlink-*.part")) == []
    assert send.get_events("receiver_data_lost") == []
