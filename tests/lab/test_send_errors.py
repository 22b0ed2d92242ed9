"""Errors of the send system call, injected into `roamlink up` by send_fault_library.c."""

import errno
import os
import threading
import time

import pytest
from call_checks import assert_call_continues, print_gaps, wait_for_direct_path
from network_checks import (
    add_remote_peer,
    assert_call_and_files_continue,
    assert_file_arrives,
    create_named_fleet,
    get_link_names,
)

from lab import wait_until
from lab.sandbox import BUILD_DIRECTORY
from lab.services import NameServer

BUFFER_SHORTAGE_S = 0.05
BUFFER_SHORTAGE_INTERVAL_S = 0.5


class SendFaults:
    def __init__(self, directory):
        self._path = directory / "send-fault"
        self._log_path = directory / "send-fault-log"
        self._log_path.touch()

    def start_phone(self, phone):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "tests" / "libsend_fault.so"))
            patch.setenv("SEND_FAULT_PATH", str(self._path))
            patch.setenv("SEND_FAULT_LOG_PATH", str(self._log_path))
            sanitizer_options = os.environ.get("ASAN_OPTIONS", "")
            patch.setenv("ASAN_OPTIONS", f"{sanitizer_options}:verify_asan_link_order=0")
            phone.start()

    def start_fault(self, error_number, interface, mode="all"):
        self._path.write_text(f"{error_number} {interface} {mode}\n")
        return time.monotonic()

    def end_fault(self):
        self._path.unlink()

    def get_failure_count(self):
        return self._log_path.stat().st_size


@pytest.fixture
def faults(tmp_path):
    return SendFaults(tmp_path)


def start_call(fleet, faults, **networks):
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", **networks, start=False)
    faults.start_phone(alice)
    call = alice.start_call(bob)
    call.wait_for_audio()
    return alice, bob, call


@pytest.mark.parametrize("error_number", [errno.ENETUNREACH, errno.EPERM])
def test_persistent_error_fails_only_its_link_and_is_logged(lab, fleet, faults, error_number):
    alice, bob, call = start_call(fleet, faults, wifi=lab.add_wifi(), lte=lab.add_lte())
    alice.wait_for_path(bob, link="lte0")
    fault_time = faults.start_fault(error_number, "wlan0")
    assert_call_and_files_continue(call)
    print_gaps(call, fault_time)
    lines = [line for line in alice.process.stderr_path.read_text().splitlines() if "errno" in line]
    assert 1 <= len(lines) <= 1 + (time.monotonic() - fault_time) / 30
    assert "wlan0" in lines[0]
    assert f"errno {error_number}" in lines[0]

    faults.end_fault()
    alice.lte.fail()
    assert_call_continues(call)


def test_ipv4_error_leaves_ipv6_of_the_same_link_working(lab, faults):
    fleet = create_named_fleet(lab, NameServer(lab))  # Its servers also have IPv6 addresses.
    bob = fleet.add_phone("bob", lte=lab.add_lte(ipv6=True))
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(ipv6=True), start=False)
    faults.start_phone(alice)
    call = alice.start_call(bob)
    wait_for_direct_path(call)
    fault_time = faults.start_fault(errno.ENETUNREACH, "wlan0", mode="ipv4")
    assert_call_and_files_continue(call)
    print_gaps(call, fault_time)
    assert faults.get_failure_count() > 0
    wait_until(lambda: get_link_names(alice) == ["wlan0"], "UDP over IPv6 to replace TCP")


def test_buffer_shortage_is_retried_without_a_busy_loop(lab, fleet, faults):
    alice, bob, call = start_call(fleet, faults, wifi=lab.add_wifi())
    is_finished = threading.Event()
    durations_s = []

    def repeat_shortage():
        while not is_finished.wait(BUFFER_SHORTAGE_INTERVAL_S):
            start_time = faults.start_fault(errno.ENOBUFS, "wlan0")
            time.sleep(BUFFER_SHORTAGE_S)
            faults.end_fault()
            durations_s.append(time.monotonic() - start_time)

    start_time = time.monotonic()
    thread = threading.Thread(target=repeat_shortage)
    thread.start()
    try:
        assert_file_arrives(alice, bob, size_bytes=1_000_000)
    finally:
        is_finished.set()
        thread.join()
    assert_call_continues(call)
    print_gaps(call, start_time)
    # Each attempt follows a packet or a timer. The limit is 20 times the rate of the timer.
    assert 0 < faults.get_failure_count() < 5000 * sum(durations_s)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EINVAL])
def test_link_that_rejects_send_options_works_without_them(lab, fleet, faults, error_number):
    faults.start_fault(error_number, "lte0", mode="options")
    alice, bob, call = start_call(fleet, faults, wifi=lab.add_wifi(), lte=lab.add_lte())
    alice.wait_for_path(bob, link="lte0")
    failure_time = alice.wifi.fail()
    assert_call_and_files_continue(call)
    print_gaps(call, failure_time)
    assert faults.get_failure_count() == 1
