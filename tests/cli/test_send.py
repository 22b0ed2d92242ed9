"""`send`, `cancel` and the receiving side of `up`."""

import contextlib
import filecmp
import json
import os
import pty
import random
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest

from lab.process import wait_until
from lab.sandbox import BUILD_DIRECTORY, find_program
from tests.support.stored_transfers import list_stored_names


def write_random_file(path, size):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(random.Random(size).randbytes(size))
    return path


def read_tree(root):
    return {
        path.relative_to(root): path.is_file() and path.read_bytes()
        for path in root.rglob("*")
        if path.suffix != ".identity"
    }


@pytest.fixture
def large_file(tmp_path):
    """Takes long enough on loopback for a test to act during its transfer."""
    path = tmp_path / "large.bin"
    path.write_bytes(random.Random(0).randbytes(1_000_003) * 200)
    yield path
    for copy in tmp_path.rglob("large*.bin"):
        copy.unlink()


def start_stalled_transfer(sender, receiver_process, path):
    """Return a `send` that has made progress, with the receiver paused."""
    send = sender.start_command("send", "bob", path)
    wait_until(lambda: any(event.get("acknowledged_bytes") for event in send.events), "progress")
    receiver_process.pause()
    return send


@pytest.mark.parametrize("size", [0, 1, 3_000_000])
@pytest.mark.parametrize("is_sender_up", [False, True])
def test_file_arrives_with_the_documented_events(alice, bob, tmp_path, size, is_sender_up):
    up = bob.start_receiver()
    if is_sender_up:
        alice.start_up()
    path = write_random_file(tmp_path / "map.bin", size)
    send = alice.run_command("send", "bob", path)

    assert (send.events[0]["event"], send.events[0]["offset_bytes"]) == ("transfer_started", 0)
    assert send.events[-1]["event"] == "transfer_completed"
    offsets = [event["acknowledged_bytes"] for event in send.get_events("progress")]
    assert offsets == sorted(offsets)
    received = up.wait_for_event("file_received")
    assert received["size_bytes"] == size
    assert Path(received["path"]).read_bytes() == path.read_bytes()
    assert alice.get_status()["transfers"] == []


def test_directory_arrives_with_its_structure(alice, bob, tmp_path, monkeypatch):
    root = tmp_path / "photos"
    for index in range(150):
        write_random_file(root / f"day {index % 4}" / f"é{index}.jpg", index * 100)
    (root / "empty").mkdir()
    expected_tree = read_tree(root)
    bob.start_receiver()
    alice.start_up()
    monkeypatch.chdir(tmp_path)
    alice.run_command("send", "bob", "photos/")
    assert read_tree(bob.receive_directory / "photos") == expected_tree


def test_omitted_entries_fail_the_send_and_a_repetition_adds_only_them(alice, bob, tmp_path):
    root = tmp_path / "photos"
    write_random_file(root / "day" / "a.jpg", 100)
    expected_tree = read_tree(root)
    (root / "day" / "link").symlink_to(alice.state_directory / "identity")
    (root / "dangling").symlink_to("missing")
    (root / "loop").symlink_to(root)
    os.mkfifo(root / "fifo")
    names = ["day/link", "dangling", "loop", "fifo"]
    bob.start_receiver()
    errors = alice.run_command("send", "bob", root, expected_status=1).read_stderr()
    assert all(f"cannot send '{root / name}'" in errors for name in names)
    assert "4 of 5 files were not sent" in errors
    assert read_tree(bob.receive_directory / "photos") == expected_tree

    for name in names:
        (root / name).unlink()
        write_random_file(root / name, 10)
    alice.run_command("send", "bob", root)
    assert read_tree(bob.receive_directory / "photos") == read_tree(root)


def test_hostile_file_name_stays_text(alice, bob, tmp_path):
    path = write_random_file(tmp_path / os.fsdecode(b"a\x1b[2J\n\xff.txt"), 10)
    up = bob.start_command("up", "--receive-dir", bob.receive_directory, is_json=False)
    wait_until(lambda: "pool has" in up.read_stdout(), "the registration")
    send = alice.run_command("send", "bob", path, is_json=False)
    wait_until(lambda: "Received" in up.read_stdout(), "the file")
    assert send.read_stdout().count("\n") == 1
    assert "\x1b" not in send.read_stdout() + up.read_stdout()


@pytest.mark.parametrize("is_sender_up", [False, True])
def test_same_command_resumes_after_a_kill(alice, bob, large_file, is_sender_up):
    up = bob.start_receiver()
    if is_sender_up:
        alice.start_up()
    first = start_stalled_transfer(alice, up, large_file)
    first.kill()
    up.resume()
    second = alice.run_command("send", "bob", large_file)
    acknowledged_bytes = first.get_events("progress")[-1]["acknowledged_bytes"]
    assert second.get_events("transfer_started")[0]["offset_bytes"] >= acknowledged_bytes
    assert filecmp.cmp(up.wait_for_event("file_received")["path"], large_file, shallow=False)
    assert len(up.get_events("file_received")) == 1


def test_up_resumes_a_stored_transfer_by_itself(alice, bob, large_file):
    up = bob.start_receiver()
    send = start_stalled_transfer(alice, up, large_file)
    assert send.terminate() == 1
    assert "again to resume" in send.read_stderr()
    up.resume()
    alice.start_up()
    received = up.wait_for_event("file_received", timeout_s=60)
    assert filecmp.cmp(received["path"], large_file, shallow=False)


def test_listed_transfer_can_be_cancelled(alice, bob, large_file):
    up = bob.start_receiver()
    alice.start_up()
    send = start_stalled_transfer(alice, up, large_file)
    (transfer,) = alice.get_status()["transfers"]
    assert (transfer["name"], transfer["direction"]) == ("large.bin", "outgoing")
    assert transfer["id"] in alice.run_command("status", is_json=False).read_stdout()
    alice.run_command("cancel", transfer["id"])
    assert send.wait_for_exit() == 1
    up.resume()
    assert up.wait_for_event("transfer_failed")["reason"] == "cancelled_by_peer"
    assert up.get_events("file_received") == []


def test_timeout_ends_a_stalled_send(alice, bob, tmp_path):
    bob.start_receiver().pause()
    path = write_random_file(tmp_path / "map.bin", 10)
    send = alice.run_command("send", "bob", path, "--timeout=0.5", expected_status=1)
    assert "no progress" in send.read_stderr()


@pytest.mark.parametrize(("peer", "reason"), [("nobody", "unknown_peer"), ("bob", "refused")])
def test_failure_of_all_files_gives_one_message(alice, bob, tmp_path, peer, reason):
    bob.start_up()
    paths = [write_random_file(tmp_path / f"{size}.bin", size) for size in range(3)]
    send = alice.run_command("send", peer, *paths, expected_status=1)
    assert send.events[-1]["reason"] == reason
    assert send.read_stderr().count("\n") == 1


def test_repeating_a_partly_failed_send_duplicates_nothing(alice, bob, tmp_path):
    paths = [write_random_file(tmp_path / f"{size}.bin", size) for size in (10, 2000)]
    up = bob.start_receiver("--max-file-size=1kB")
    assert (
        "1 of 2 files" in alice.run_command("send", "bob", *paths, expected_status=1).read_stderr()
    )
    up.terminate()
    bob.start_receiver()
    alice.run_command("send", "bob", *paths)
    assert sorted(path.name for path in bob.receive_directory.glob("*.bin")) == [
        "10.bin",
        "2000.bin",
    ]


def count_records(device):
    return len(list_stored_names(device))


@pytest.fixture
def photos(tmp_path):
    for index in range(200):
        write_random_file(tmp_path / "photos" / f"{index}.jpg", index)
    return tmp_path / "photos"


def test_files_for_an_offline_peer_stay_queued_after_the_timeout(alice, bob, photos):
    bob.start_receiver().terminate()
    send = alice.run_command("send", "bob", photos, "--timeout=0.001", expected_status=1)
    assert "stay queued" in send.read_stderr()
    assert count_records(alice) == 200

    alice.start_up()
    up = bob.start_receiver()
    wait_until(lambda: len(up.get_events("file_received")) == 200, "the files", timeout_s=60)
    assert read_tree(bob.receive_directory / "photos") == read_tree(photos)


def test_queue_for_one_peer_can_be_cancelled(alice, bob, photos):
    bob.start_receiver().terminate()
    alice.run_command("send", "bob", photos, "--timeout=0.001", expected_status=1)
    alice.run_command("cancel", expected_status=2)
    assert alice.run_command("cancel", "--peer=carol").events == []
    assert len(alice.run_command("cancel", "--peer=bob").events) == 200
    assert count_records(alice) == 0


def test_send_waits_while_the_peer_runs_another_command(alice, bob, tmp_path):
    bob.start_receiver().terminate()
    status = bob.start_command("status", "--watch")
    send = alice.start_command("send", "bob", write_random_file(tmp_path / "map.bin", 10))
    assert "waiting" in send.wait_for_event("transfer_interrupted", timeout_s=60)["message"]
    status.terminate()
    bob.start_receiver()
    send.wait_for_success(60)


def test_source_changed_after_an_unconfirmed_delivery_is_reported(alice, bob, photos, tmp_path):
    bob.start_receiver("--max-file-size=1kB")
    refused_path = write_random_file(tmp_path / "refused.bin", 2000)
    alice.run_command("send", "bob", photos, refused_path, expected_status=1)
    path = photos / "199.jpg"
    metadata = path.stat()
    path.write_bytes(bytes(199))
    os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))

    send = alice.run_command("send", "bob", path.parent, expected_status=1)
    assert [event["reason"] for event in send.get_events("transfer_failed")] == ["source_changed"]
    alice.run_command("send", "bob", path.parent)
    assert (bob.receive_directory / "photos" / "199 (1).jpg").read_bytes() == bytes(199)
    assert len(read_tree(bob.receive_directory / "photos")) == 201


@pytest.mark.parametrize("kills_second", [False, True])
def test_overlapping_sends_deliver_one_copy(alice, bob, photos, kills_second):
    up = bob.start_receiver()
    alice.start_up()
    up.pause()
    second = alice.start_command("send", "bob", photos / "1.jpg", photos / "2.jpg")
    wait_until(lambda: count_records(alice) == 2, "the second command's files")
    second.pause()
    up.resume()
    alice.run_command("send", "bob", *sorted(photos.iterdir()))
    if kills_second:
        second.kill()
    else:
        second.resume()
        second.wait_for_success()
    expected_tree = read_tree(photos)
    assert read_tree(bob.receive_directory) == expected_tree
    assert alice.get_status()["transfers"] == []

    alice.run_command("send", "bob", *sorted(photos.iterdir()))
    copies = {path.with_stem(f"{path.stem} (1)"): data for path, data in expected_tree.items()}
    assert read_tree(bob.receive_directory) == expected_tree | copies
    assert alice.get_status()["transfers"] == []


@pytest.mark.parametrize("path", ["/proc/version", "/sys/devices/system/cpu/online"])
def test_source_with_a_false_size_is_refused_and_its_copy_is_sent(alice, bob, tmp_path, path):
    bob.start_receiver()
    send = alice.run_command("send", "bob", path, expected_status=1)
    assert send.events[-1]["reason"] == "source_unreadable"
    assert "copy" in send.read_stderr()
    assert read_tree(bob.receive_directory) == {}
    alice.run_command("send", "bob", shutil.copy(path, tmp_path))


@pytest.mark.parametrize(
    ("option", "reason"),
    [
        ("--allow-sender=carol,crew-*", "refused"),
        ("--refuse-sender=a*", "refused"),
        ("--max-files-per-sender=1", "quota_exceeded"),
        ("--max-size-per-sender=1kB", "quota_exceeded"),
    ],
)
def test_receiver_limits_its_senders(alice, bob, tmp_path, option, reason):
    bob.start_receiver(option)
    paths = [write_random_file(tmp_path / f"{size}.bin", size) for size in (600, 700)]
    send = alice.run_command("send", "bob", *paths, expected_status=1)
    assert send.get_events("transfer_failed")[0]["reason"] == reason


def test_progress_bar_appears_only_on_a_terminal(alice, bob, large_file):
    bob.start_receiver()
    terminal, program_end = pty.openpty()
    command = [find_program("roamlink"), "send", "--state-dir", alice.state_directory, "bob"]
    output = b""
    with subprocess.Popen([*command, large_file], stdout=program_end), contextlib.suppress(OSError):
        os.close(program_end)
        while True:
            output += os.read(terminal, 4096)
    os.close(terminal)
    for expected_text in [b"% of 200.0 MB", b"B/s", b" left", b"via lo", b"Sent large.bin"]:
        assert expected_text in output
    small_file = write_random_file(large_file.with_name("small.bin"), 2000)
    send = alice.run_command("send", "bob", small_file, is_json=False)
    assert send.stdout_path.read_bytes() == b"Sent small.bin (2.0 kB)\n"


@pytest.mark.parametrize("pattern", ["[a-f]*[a-z]", "[a,b]lice", "carol, alice", "[[:alpha:]]*"])
def test_pattern_reaches_the_filter_unchanged(alice, bob, tmp_path, pattern):
    bob.start_receiver("--refuse-sender", pattern)
    path = write_random_file(tmp_path / "map.bin", 10)
    assert (
        alice.run_command("send", "bob", path, expected_status=1).events[-1]["reason"] == "refused"
    )


def test_file_arguments_are_taken_literally(alice, bob, tmp_path, monkeypatch):
    names = ["[draft]", "[a,b]", "[]", "++", "{}", "%%", "status"]
    for name in [*names, "draft"]:
        write_random_file(tmp_path / name, 10)
    bob.start_receiver()
    monkeypatch.chdir(tmp_path)
    alice.run_command("send", "bob", *names)
    assert sorted(map(str, read_tree(bob.receive_directory))) == sorted(names)


def test_json_escapes_delete_and_c1_controls(alice, bob, tmp_path):
    bob.start_receiver()
    send = alice.run_command("send", "bob", write_random_file(tmp_path / "a\x7f\x9b", 10))
    assert '"a\\u007f\\u009b"' in send.read_stdout()


@pytest.fixture
def tiles(tmp_path):
    """Too many files to submit, store or fail in one step."""
    for index in range(3000):
        write_random_file(tmp_path / "tiles" / f"{index}.png", 10)
    return tmp_path / "tiles"


def test_queue_is_stored_when_send_says_so(alice, bob, tiles):
    bob.start_receiver().terminate()
    up = alice.start_up()
    send = alice.run_command("send", "bob", tiles, "--timeout=0.001", expected_status=1)
    up.kill()
    assert "continues the transfer" in send.read_stderr()
    assert len(alice.get_status()["transfers"]) == 3000


def test_timeout_names_the_files_that_failed(alice, bob, tmp_path):
    up = bob.start_receiver("--max-file-size=1kB")
    paths = [write_random_file(tmp_path / f"{size}.bin", size) for size in (10, 2000)]
    alice.run_command("send", "bob", *paths, expected_status=1)
    up.terminate()
    write_random_file(paths[0], 20)
    send = alice.run_command("send", "bob", *paths, "--timeout=1", is_json=False, expected_status=1)
    assert "10.bin" in send.read_stderr()
    assert "1 of 2 files have failed" in send.read_stderr()


@pytest.mark.parametrize("is_overlapping", [False, True])
def test_repeated_send_makes_a_new_copy_beside_a_paused_one(alice, bob, tiles, is_overlapping):
    up = bob.start_receiver()
    alice.start_up()
    path = write_random_file(tiles.with_name("report.txt"), 10)
    up.pause()
    other = alice.start_command("send", "bob", *[path] * is_overlapping, tiles)
    wait_until(lambda: count_records(alice), "the other command's first file")
    other.pause()
    up.resume()
    for _ in range(2):
        alice.run_command("send", "bob", path)
    assert len(list(bob.receive_directory.glob("report*.txt"))) == 2


@pytest.mark.parametrize("peer", ["nobody", "bob"])
def test_failure_of_the_peer_leaves_nothing_queued(alice, bob, tiles, peer):
    bob.start_up()
    alice.run_command("send", peer, tiles, expected_status=1)
    assert alice.get_status()["transfers"] == []


def test_paused_send_does_not_time_out_after_the_delivery(alice, bob, tmp_path):
    bob.start_receiver().terminate()
    status = bob.start_command("status", "--watch")
    alice.start_up()
    path = write_random_file(tmp_path / "map.bin", 10)
    send = alice.start_command("send", "bob", path, "--timeout=5")
    wait_until(lambda: count_records(alice), "the submission")
    time.sleep(0.2)
    send.pause()
    status.terminate()
    bob.start_receiver().wait_for_event("file_received", timeout_s=60)
    time.sleep(5)
    send.resume()
    send.wait_for_success()


def test_cancel_peer_ends_a_running_directory(alice, bob, tiles):
    bob.start_receiver()
    alice.start_up()
    send = alice.start_command("send", "bob", tiles)
    send.wait_for_event("transfer_completed", timeout_s=60)
    cancelled_ids = {event["id"] for event in alice.run_command("cancel", "--peer=bob").events}
    send.wait_for_exit()
    failures = send.get_events("transfer_failed")
    assert cancelled_ids == {event["id"] for event in failures if event["reason"] == "cancelled"}
    assert {transfer["state"] for transfer in alice.get_status()["transfers"]} <= {"completed"}


def test_cancel_without_up_tells_the_receiver_and_continues_after_an_error(alice, bob, large_file):
    up = bob.start_receiver()
    send = start_stalled_transfer(alice, up, large_file)
    send.terminate()
    up.resume()
    cancel = alice.run_command("cancel", "0" * 16, send.events[0]["id"], expected_status=1)
    assert [event["id"] for event in cancel.events] == [send.events[0]["id"]]
    failure = up.wait_for_event("transfer_failed")
    assert (failure["reason"], failure["name"]) == ("cancelled_by_peer", large_file.name)


@pytest.mark.parametrize("kills_up", [False, True])
@pytest.mark.parametrize("other_names", ["a", "ab", "abc", "bc"])
def test_send_makes_new_copies_after_an_overlapping_one_is_killed(
    alice, bob, tmp_path, other_names, kills_up
):
    receiver = bob.start_receiver()
    up = alice.start_up()
    paths = {name: write_random_file(tmp_path / name, 10) for name in "abc"}
    receiver.pause()
    other = alice.start_command("send", "bob", *map(paths.get, other_names))
    wait_until(lambda: count_records(alice) == len(other_names), "the other submissions")
    other.pause()
    receiver.resume()
    alice.run_command("send", "bob", paths["a"], paths["b"])
    if kills_up:
        up.kill()
    other.kill()
    alice.run_command("send", "bob", paths["a"], paths["b"])
    assert len(list(bob.receive_directory.glob("[ab]*"))) == 4


@pytest.fixture
def queued_report(alice, bob, tmp_path):
    """A file that `up` has delivered after its `send` timed out."""
    path = write_random_file(tmp_path / "report", 10)
    bob.start_receiver().terminate()
    alice.run_command("send", "bob", path, "--timeout=0.001", expected_status=1)
    bob.start_receiver()
    alice.start_up().wait_for_event("transfer_completed")
    return path


def test_edited_file_is_sent_after_its_queued_delivery(alice, bob, queued_report):
    write_random_file(queued_report, 20)
    alice.run_command("send", "bob", queued_report)
    assert (bob.receive_directory / "report (1)").read_bytes() == queued_report.read_bytes()
    assert count_records(alice) == 0


def test_send_says_that_it_made_no_new_copy(alice, bob, queued_report):
    for expected_count in (1, 2):
        output = alice.run_command("send", "bob", queued_report, is_json=False).read_stdout()
        assert ("no new copy" in output) == (expected_count == 1)
        assert len(list(bob.receive_directory.glob("report*"))) == expected_count


def test_cancel_does_not_claim_a_file_that_the_receiver_may_have(alice, bob, tiles):
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", tiles)
    send.wait_for_event("transfer_completed", timeout_s=60)
    send.kill()
    time.sleep(0.5)
    up.terminate()
    cancelled_ids = {event["id"] for event in alice.run_command("cancel", "--peer=bob").events}
    assert cancelled_ids
    assert not cancelled_ids & {event["id"] for event in up.get_events("file_received")}


def test_cancel_does_not_claim_a_file_that_a_slow_disk_delivered(alice, bob, tmp_path):
    for index in range(500):
        write_random_file(tmp_path / "photos" / f"{index:05}.jpg", 5000)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "tests" / "libslow_sync.so"))
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        up = bob.start_receiver()
    send = alice.start_command("send", "bob", tmp_path / "photos")
    up.wait_for_event("file_received")
    send.kill()
    time.sleep(3)
    up.terminate()
    cancel = alice.run_command("cancel", "--peer=bob")
    cancelled_ids = {event["id"] for event in cancel.get_events("transfer_cancelled")}
    assert cancelled_ids
    assert not cancelled_ids & {event["id"] for event in up.get_events("file_received")}


def test_send_says_that_it_made_no_new_copy_of_an_empty_file(alice, bob, tmp_path):
    path = write_random_file(tmp_path / "empty", 0)
    bob.start_receiver().terminate()
    alice.run_command("send", "bob", path, "--timeout=0.2", expected_status=1)
    bob.start_receiver()
    alice.start_up().wait_for_event("transfer_completed")
    assert "no new copy" in alice.run_command("send", "bob", path, is_json=False).read_stdout()


def test_file_that_no_command_follows_stays_queued(alice, bob, tmp_path):
    source = write_random_file(tmp_path / "map.bin", 1000)
    bob.start_up().terminate()
    watch = alice.start_command("status", "--watch")
    wait_until((alice.state_directory / "control.sock").exists, "the Endpoint")
    alice.run_command("send", "bob", source, "--timeout=0.2", expected_status=1)
    refusing_receiver = bob.start_up()
    refusing_receiver.wait_for_event("transfer_failed", timeout_s=60)
    wait_until(
        lambda: all(each["state"] != "waiting" for each in alice.get_status()["transfers"]),
        "the refusal",
    )
    refusing_receiver.terminate()
    watch.terminate()
    receiver = bob.start_receiver()
    alice.start_up()
    receiver.wait_for_event("file_received")


@pytest.mark.parametrize("is_read", [True, False])
def test_receipt_on_a_socket_repeats_until_it_is_read(alice, bob, tmp_path, is_read):
    bob.start_up().terminate()
    reader, writer = socket.socketpair()
    options = [f"--state-dir={bob.state_directory}", f"--receive-dir={bob.receive_directory}"]
    with (
        writer,
        subprocess.Popen([find_program("roamlink"), "up", "--json", *options], stdout=writer) as up,
    ):
        try:
            with reader:
                alice.run_command("send", "bob", write_random_file(tmp_path / "map.bin", 10))
                wait_until(
                    lambda: b"file_received" in reader.recv(65536, socket.MSG_PEEK), "the receipt"
                )
                if is_read:
                    reader.recv(65536)
                    wait_until(lambda: not bob.get_status()["transfers"], "the confirmation")
        finally:
            up.terminate()
    assert len(bob.get_status()["transfers"]) == (0 if is_read else 1)


def test_only_the_unread_receipt_on_a_socket_repeats(alice, bob, tmp_path):
    sources = [write_random_file(tmp_path / f"{index}.jpg", 10) for index in range(5)]
    options = [f"--state-dir={bob.state_directory}", f"--receive-dir={bob.receive_directory}"]
    reader, writer = socket.socketpair()
    reader.settimeout(30)
    with (
        reader,
        writer,
        reader.makefile("rb", buffering=0) as lines,
        subprocess.Popen([find_program("roamlink"), "up", "--json", *options], stdout=writer) as up,
    ):
        try:
            event_names = (json.loads(line)["event"] for line in lines)
            assert "registered" in event_names
            alice.run_command("send", "bob", *sources)
            for _ in sources[1:]:
                assert "file_received" in event_names
            wait_until(
                lambda: b"file_received" in reader.recv(65536, socket.MSG_PEEK), "the receipt"
            )
        finally:
            up.terminate()
    assert len(bob.get_status()["transfers"]) == 1
