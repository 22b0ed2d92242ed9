"""Files and streams between real programs, on real disks that lose power or restrict names."""

import contextlib
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from loop_disk import LoopDisk, mount_file_system, requires_loop_devices, requires_root

from lab import wait_until

STREAM_APPLICATION = Path(__file__).with_name("stream_application.py")
TIMEOUT_S = 120
MAX_UNREAD_STREAM_SIZE = 16 << 20


@pytest.fixture
def create_disk(tmp_path, loopback_pool):
    disks = []

    def create(file_system):
        disks.append(LoopDisk(tmp_path / f"disk{len(disks)}.img", file_system))
        return disks[-1]

    yield create
    for disk in disks:
        disk.close()


@pytest.fixture
def disks(create_disk, alice, bob):
    """Moves each device's state and receive directories to an ext4 disk of its own."""
    disks = {device: create_disk("ext4") for device in (alice, bob)}
    for device, disk in disks.items():
        device.state_directory = shutil.copytree(device.state_directory, disk.path / "state")
        device.receive_directory = disk.path / "new" / "inbox"
        disk.sync_all()
    return disks


@pytest.fixture
def outbox(tmp_path):
    (tmp_path / "outbox").mkdir()
    yield tmp_path / "outbox"
    shutil.rmtree(tmp_path / "outbox")


def write_source(path, size):
    path.parent.mkdir(parents=True, exist_ok=True)
    block = random.Random(size).randbytes(min(size, 1_000_003))
    path.write_bytes((block * (size // max(len(block), 1) + 1))[:size])
    return path


def read_tree(root):
    paths = [path for path in root.rglob("*") if path.is_file() and path.suffix != ".identity"]
    return {str(path.relative_to(root)): path.read_bytes() for path in paths}


def get_offsets(process):
    """Returns the acknowledged offset of each file that `send` has reported."""
    offsets = {
        event["name"]: event["acknowledged_bytes"] for event in process.get_events("progress")
    }
    completions = process.get_events("transfer_completed")
    return offsets | {event["name"]: event["size_bytes"] for event in completions}


def get_stream_offset(writer):
    events = writer.get_events("TransferProgress")
    return max((event["acknowledged_bytes"] for event in events), default=0)


def wait_for_offset(get_offset, offset):
    wait_until(lambda: get_offset() >= offset, f"offset {offset}", TIMEOUT_S)


def start_stream_reader(device, *arguments):
    reader = device.start_application(sys.executable, STREAM_APPLICATION, "read", *arguments)
    reader.wait_for_event("Registered")
    return reader


def start_stream_writer(device, source):
    return device.start_application(sys.executable, STREAM_APPLICATION, "write", source)


def assert_stream_arrives(writer, reader, source, output):
    writer.wait_for_success(TIMEOUT_S)
    wait_until(lambda: any(event.get("is_end") for event in reader.events), "the end", TIMEOUT_S)
    assert output.read_bytes() == source.read_bytes()


@requires_loop_devices
def test_files_arrive_once_although_both_ends_lose_power(alice, bob, disks, outbox):
    sizes = [60_000_000, 40_000_000, *range(0, 600_000, 5_000)]
    for index, size in enumerate(sizes):
        write_source(outbox / f"day{index % 3}" / f"{index}.bin", size)
    sources = {f"outbox/{name}": content for name, content in read_tree(outbox).items()}
    acknowledged = {}
    for target_size in (*range(5_000_000, 100_000_000, 20_000_000), sum(sizes)):
        receiver, sender = bob.start_receiver(), alice.start_up()
        send = alice.start_command("send", "bob", outbox)
        wait_for_offset(lambda send=send: sum(get_offsets(send).values()), target_size)
        if target_size == sum(sizes):
            send.wait_for_success(TIMEOUT_S)
        for process in (receiver, sender, send):
            process.kill()
        for disk in disks.values():
            disk.lose_power()

        assert not send.get_events("receiver_data_lost")
        for event in send.get_events("transfer_started"):
            assert event["offset_bytes"] >= acknowledged.get(event["name"], 0)
        acknowledged |= get_offsets(send)
        completed_names = {event["name"] for event in send.get_events("transfer_completed")}
        for name in completed_names & sources.keys():
            assert (bob.receive_directory / name).read_bytes() == sources[name]
        if completed_names >= sources.keys():
            break

    bob.start_receiver()  # Deletes the intent markers whose removal the power loss has undone.
    wait_until(lambda: not any(bob.receive_directory.glob("*.intent")), "the markers' deletion")
    assert read_tree(bob.receive_directory) == sources


@requires_loop_devices
def test_stream_arrives_once_although_each_end_loses_power(alice, bob, disks, outbox):
    source, output = write_source(outbox / "source", 100_000_000), outbox / "output"
    # The reader's limit keeps the stream unfinished until after both faults.
    reader = start_stream_reader(bob, output, 50_000_000)
    first_writer = start_stream_writer(alice, source)
    wait_for_offset(lambda: get_stream_offset(first_writer), 5_000_000)
    first_writer.kill()
    disks[alice].lose_power()

    writer = start_stream_writer(alice, source)
    wait_for_offset(lambda: get_stream_offset(writer), 25_000_000)
    reader.kill()
    disks[bob].lose_power()
    offsets = [get_stream_offset(first_writer), get_stream_offset(writer)]
    reader = start_stream_reader(bob, output)

    assert_stream_arrives(writer, reader, source, output)
    starts = writer.get_events("TransferStarted")
    assert starts[0]["offset_bytes"] >= offsets[0]
    assert starts[-1]["offset_bytes"] >= offsets[1]
    assert not writer.get_events("TransferDataLost")


def test_stalled_reader_stops_the_sender_until_it_reads_again(alice, bob, outbox):
    source, output = write_source(outbox / "source", 40_000_000), outbox / "output"
    reader = start_stream_reader(bob, output, 1)
    writer = start_stream_writer(alice, source)
    wait_for_offset(lambda: get_stream_offset(writer), MAX_UNREAD_STREAM_SIZE)
    time.sleep(1)
    assert get_stream_offset(writer) == MAX_UNREAD_STREAM_SIZE

    reader.kill()
    assert_stream_arrives(writer, start_stream_reader(bob, output), source, output)


@requires_loop_devices
def test_up_resumes_a_file_that_was_sent_from_a_full_disk(alice, bob, create_disk, outbox):
    disk = create_disk("ext4")
    alice.state_directory = shutil.copytree(alice.state_directory, disk.path / "state")
    alice.start_up().terminate()
    with (disk.path / "filler").open("wb") as filler:
        for step_size in (1 << 20, 1024):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), step_size)
    bob.start_receiver().terminate()
    source = write_source(outbox / "map", 1000)
    send = alice.run_command("send", "bob", source, "--timeout=0.001", expected_status=1)
    assert "stay queued" in send.read_stderr()
    receiver = bob.start_receiver()
    alice.start_up()
    receiver.wait_for_event("file_received", timeout_s=TIMEOUT_S)


def fill_file_system(path):
    """Write to the file `path` until its file system has no free block."""
    with path.open("wb", buffering=0) as file:
        for block_size in (1 << 20, 1024):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(block_size))


@requires_root
def test_full_record_directory_keeps_no_empty_recording(alice, bob, tmp_path):
    directory = tmp_path / "recordings"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "size=1m", "tmpfs"):
        up = bob.start_up("--record-dir", directory)
        fill_file_system(directory / "filler")
        call = alice.start_command("call", "bob", "--silent")
        assert "cannot write audio file" in up.wait_for_event("warning")["message"]
        call.wait_for_exit()
        up.terminate()
        assert not list(directory.glob("*.wav"))


@requires_root
def test_sender_with_a_full_disk_resumes(alice, bob, outbox):
    bob.start_receiver()
    source = write_source(outbox / "map.bin", 200 << 20)
    directory = alice.state_directory / "transfers"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs"):
        alice.start_up().terminate()
        fill_file_system(directory / "filler")
        send = alice.start_command("send", "bob", source)
        wait_until(lambda: any(e.get("acknowledged_bytes") for e in send.events), "progress")
        send.kill()
        send = alice.run_command("send", "bob", source)
    assert send.wait_for_event("transfer_started")["offset_bytes"] > 0
    (bob.receive_directory / "map.bin").unlink()


@requires_root
def test_sender_that_cannot_store_a_submission_fails_and_sends_nothing(alice, bob, outbox):
    bob.start_receiver()
    source = write_source(outbox / "map.bin", 10)
    directory = alice.state_directory / "transfers"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "nr_inodes=1,mode=700", "tmpfs"):
        send = alice.run_command("send", "bob", source, expected_status=1)
        assert "No space left" in send.read_stderr()
        assert not send.get_events("transfer_started")
    alice.run_command("send", "bob", source)
    assert [path.name for path in bob.receive_directory.glob("map*")] == ["map.bin"]


@requires_root
def test_file_cancelled_after_a_read_only_disk_is_not_delivered(alice, bob, outbox):
    source = write_source(outbox / "map.bin", 10)
    bob.start_receiver().terminate()
    directory = alice.state_directory / "transfers"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "mode=700", "tmpfs"):
        alice.run_command("send", "bob", source, "--timeout=0.2", expected_status=1)
        subprocess.run(["mount", "-o", "remount,ro", directory], check=True)
        receiver = bob.start_receiver()
        sender = alice.start_up()
        assert "Read-only" in sender.wait_for_event("transfer_failed")["message"]
        sender.terminate()
        receiver.terminate()
        subprocess.run(["mount", "-o", "remount,rw", directory], check=True)
        assert alice.run_command("cancel", "--peer=bob").get_events("transfer_cancelled")
    assert not (bob.receive_directory / "map.bin").exists()


@requires_root
def test_send_after_a_read_only_disk_makes_no_second_copy(alice, bob, outbox):
    source = write_source(outbox / "map.bin", 10)
    bob.start_receiver().terminate()
    directory = alice.state_directory / "transfers"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "mode=700", "tmpfs"):
        alice.run_command("send", "bob", source, "--timeout=0.2", expected_status=1)
        bob.start_receiver()
        alice.start_up().wait_for_event("transfer_completed")
        subprocess.run(["mount", "-o", "remount,ro", directory], check=True)
        send = alice.run_command("send", "bob", source, expected_status=1)
        assert "Read-only" in send.read_stderr()
        subprocess.run(["mount", "-o", "remount,rw", directory], check=True)
        alice.run_command("send", "bob", source)
    assert [path.name for path in bob.receive_directory.glob("map*")] == ["map.bin"]


@requires_root
def test_up_sends_a_queued_file_once_its_source_is_mounted(alice, bob, outbox, tmp_path):
    source = write_source(outbox / "map.bin", 1000)
    bob.start_receiver().terminate()
    with mount_file_system(tmp_path / "card", "--bind", outbox) as card:
        alice.run_command("send", "bob", card / "map.bin", "--timeout=0.2", expected_status=1)
    bob.start_receiver()
    sender = alice.start_up()
    assert sender.wait_for_event("transfer_failed")["reason"] == "source_unreadable"
    sender.terminate()
    sender = alice.start_up()
    with mount_file_system(card, "--bind", outbox):
        sender.wait_for_event("transfer_completed")
    assert (bob.receive_directory / "map.bin").read_bytes() == source.read_bytes()


@requires_loop_devices
def test_exfat_stores_every_name(alice, bob, create_disk, outbox):
    names = ["12:30.jpg", "12?30.jpg", "a|b/c*.txt", "a|b/d\\e", "Map", "map", "Фото 📷", "x" * 255]
    for index, name in enumerate(names):
        write_source(outbox / name, 1000 + index)
    bob.receive_directory = create_disk("exfat").path
    receiver = bob.start_receiver()
    alice.run_command("send", "bob", outbox)
    receiver.terminate()

    received = read_tree(bob.receive_directory / "outbox")
    assert sorted(received.values()) == sorted(read_tree(outbox).values())
    assert {"12_30.jpg", "12_30 (1).jpg", "a_b/c_.txt", "a_b/d_e", "Фото 📷"} <= set(received)


def test_clock_jump_past_the_expiry_keeps_the_partial_file(alice, bob, outbox):
    source = write_source(outbox / "map.bin", 200_000_000)
    bob.receive_directory = outbox / "inbox"
    receiver = bob.start_receiver()
    send = alice.start_command("send", "bob", source)
    wait_for_offset(lambda: sum(get_offsets(send).values()), 1)
    for process in (receiver, send):
        process.kill()
    for device in (alice, bob):
        for path in (device.state_directory / "transfers").iterdir():
            os.utime(path, (0, 0))

    bob.start_receiver()
    start = alice.run_command("send", "bob", source).get_events("transfer_started")[0]
    assert start["offset_bytes"] >= get_offsets(send)["map.bin"]


def test_send_accepts_a_modification_time_beyond_signed_nanoseconds(alice, bob, tmp_path):
    bob.start_receiver()
    source = tmp_path / "photo.jpg"
    source.write_text("photo")
    os.utime(source, (0, 10_500_000_000))
    alice.run_command("send", "bob", source)
    assert (bob.receive_directory / source.name).read_text() == "photo"
