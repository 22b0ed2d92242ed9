"""Transfers through `roamlink send` and `roamlink up` under link, process and disk faults."""

import filecmp
import random
import resource
from dataclasses import replace

import pytest
from call_checks import add_pair, assert_call_continues, kill_servers

from lab import LTE, WIFI, Nat, wait_until
from tests.known_issues.files_support import list_entries

SIZE_BYTES = 8_000_000
TIMEOUT_S = 120


@pytest.fixture
def source(tmp_path):
    path = tmp_path / "map.bin"
    path.write_bytes(random.Random(1).randbytes(SIZE_BYTES))
    return path


def get_acknowledged_bytes(process):
    return max((event["acknowledged_bytes"] for event in process.get_events("progress")), default=0)


def wait_for_progress(process, added_bytes=SIZE_BYTES // 5):
    target_bytes = get_acknowledged_bytes(process) + added_bytes
    wait_until(lambda: get_acknowledged_bytes(process) >= target_bytes, "progress", TIMEOUT_S)


def assert_one_copy(process, source, receiver):
    process.wait_for_success(TIMEOUT_S)
    assert list_entries(receiver.receive_directory) == [source.name]
    assert filecmp.cmp(source, receiver.receive_directory / source.name, shallow=False)


def get_start_offsets(process):
    return [event["offset_bytes"] for event in process.get_events("transfer_started")]


@pytest.mark.parametrize("lte_nat", [Nat.PORT_PRESERVING, Nat.SYMMETRIC])
def test_transfer_and_call_survive_wifi_failure_and_a_server_crash(lab, fleet, source, lte_nat):
    alice, bob = add_pair(fleet, lte_nat=lte_nat)
    call = alice.start_call(bob)
    send = alice.start_transfer(bob, source)
    wait_for_progress(send)
    lab.fail_links(alice.wifi, bob.wifi)
    kill_servers(fleet.servers[:1])

    assert_one_copy(send, source, bob)
    assert get_start_offsets(send) == [0]
    assert_call_continues(call)


@pytest.mark.parametrize("metered_phone", [None, "alice", "bob"])
def test_file_uses_lte_unless_either_end_meters_it(lab, fleet, source, metered_phone):
    phones = []
    for name in ("alice", "bob"):
        wifi = lab.add_wifi(profile=replace(WIFI, rate_mbit_s=10))
        phones.append(fleet.add_phone(name, wifi=wifi, lte=lab.add_lte(), start=False))
        phones[-1].start(*(["--metered=lte0"] if name == metered_phone else []))
    alice, bob = phones
    assert_one_copy(alice.start_transfer(bob, source), source, bob)

    lte_bytes = {
        "alice": alice.lte.get_counters().sent_bytes,
        "bob": bob.lte.get_counters().received_bytes,
    }
    if metered_phone:
        assert lte_bytes[metered_phone] < 50_000
    else:
        assert min(lte_bytes.values()) > SIZE_BYTES / 20


def test_packet_size_follows_a_shrinking_mtu(lab, fleet, source):
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    call = alice.start_call(bob)
    send = alice.start_transfer(bob, source)
    for mtu in (1280, 1124):
        wait_for_progress(send)
        alice.wifi.set_profile(replace(WIFI, mtu=mtu))

    assert_one_copy(send, source, bob)
    assert_call_continues(call)


def test_transfer_resumes_after_a_long_outage_and_a_kill_of_each_end(lab, fleet, source):
    alice, bob = (fleet.add_phone(name, lte=lab.add_lte(profile=LTE)) for name in ("alice", "bob"))
    send = alice.start_transfer(bob, source)
    wait_for_progress(send)
    alice.lte.fail()
    send.wait_for_event("transfer_interrupted", timeout_s=TIMEOUT_S)
    offsets = [get_acknowledged_bytes(send)]
    alice.lte.attach(lab.add_lte())
    wait_for_progress(send)

    bob.process.kill()
    offsets.append(get_acknowledged_bytes(send))
    bob.start()
    wait_for_progress(send)

    alice.process.kill()
    send.wait_for_exit()
    offsets.append(get_acknowledged_bytes(send))
    alice.start()
    repeated_send = alice.start_transfer(bob, source)

    assert_one_copy(repeated_send, source, bob)
    start_offsets = get_start_offsets(send)[1:] + get_start_offsets(repeated_send)[:1]
    assert all(start >= offset for start, offset in zip(start_offsets, offsets, strict=True))


def test_lost_partial_file_is_reported_and_sent_again(fleet, source):
    alice, bob = add_pair(fleet)
    send = alice.start_transfer(bob, source)
    wait_for_progress(send)
    bob.process.kill()
    (partial_path,) = bob.receive_directory.glob("*.part")
    partial_path.write_bytes(partial_path.read_bytes()[:1000])
    bob.start()

    assert_one_copy(send, source, bob)
    send.wait_for_event("receiver_data_lost")
    bob.process.wait_for_event("receiver_data_lost")


def test_changed_source_is_reported_at_both_ends(fleet, source):
    alice, bob = add_pair(fleet)
    send = alice.start_transfer(bob, source)
    wait_for_progress(send, 1)
    with source.open("r+b") as file:
        file.write(b"changed")

    assert send.wait_for_exit(TIMEOUT_S) == 1
    for process in (send, bob.process):
        assert process.wait_for_event("transfer_failed")["reason"] == "source_changed"
    assert not (bob.receive_directory / source.name).exists()
    alice.start_transfer(bob, source).wait_for_success(TIMEOUT_S)
    assert filecmp.cmp(source, bob.receive_directory / source.name, shallow=False)


def test_transfer_resumes_after_the_disk_was_full(fleet, source):
    alice, bob = add_pair(fleet)
    process = bob.process.get_system_process()
    limits = process.rlimit(resource.RLIMIT_FSIZE)
    process.rlimit(resource.RLIMIT_FSIZE, (SIZE_BYTES // 2, limits[1]))
    send = alice.start_transfer(bob, source)
    assert send.wait_for_exit(TIMEOUT_S) == 1
    for end in (send, bob.process):
        assert end.wait_for_event("transfer_failed")["reason"] == "disk_full"

    process.rlimit(resource.RLIMIT_FSIZE, limits)
    repeated_send = alice.start_transfer(bob, source)
    assert_one_copy(repeated_send, source, bob)
    assert get_start_offsets(repeated_send)[0] >= get_acknowledged_bytes(send) > 0


def test_directory_of_many_files_arrives_once_despite_a_kill(fleet, tmp_path):
    alice, bob = add_pair(fleet)
    directory = tmp_path / "survey"
    for index in range(300):
        path = directory / f"day{index % 7}" / f"photo {index}.jpg"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(random.Random(index).randbytes(index * 50))
    send = alice.start_transfer(bob, directory)
    wait_until(lambda: len(send.get_events("transfer_completed")) >= 50, "50 files", TIMEOUT_S)
    bob.process.kill()
    bob.start()
    send.wait_for_success(TIMEOUT_S)

    def read_tree(root):
        return {p.relative_to(root): p.read_bytes() for p in root.rglob("*") if p.is_file()}

    assert list_entries(bob.receive_directory) == ["survey"]
    assert read_tree(bob.receive_directory / "survey") == read_tree(directory)


def test_concurrent_sends_get_equal_shares(fleet, source):
    alice, bob = add_pair(fleet)
    second_source = source.with_name("photo.bin")
    second_source.write_bytes(source.read_bytes())
    source.write_bytes(source.read_bytes() * 4)
    first_send = alice.start_transfer(bob, source)
    wait_for_progress(first_send)
    second_send = alice.start_transfer(bob, second_source)
    second_send.wait_for_event("progress", timeout_s=TIMEOUT_S)
    initial_bytes = get_acknowledged_bytes(first_send)
    second_send.wait_for_success(TIMEOUT_S)
    assert 0.5 < (get_acknowledged_bytes(first_send) - initial_bytes) / SIZE_BYTES < 1.5
