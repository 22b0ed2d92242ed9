"""Isolation and cleanup of a lab."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from lab import LabError, wait_until

OWNER_PROGRAM = """
import pathlib, sys, time
from lab import Lab
lab = Lab(pathlib.Path(sys.argv[1]))
phone = lab.add_host("phone", wifi=lab.add_wifi())
phone.start_process("sh", "-c", "setsid sleep 600 & echo {}; sleep 600")
phone.start_process("sleep", "600").pause()
print("ready", flush=True)
time.sleep(600)
"""


def test_killing_the_owner_ends_every_process(tmp_path):
    repository = Path(__file__).parents[2]
    command = [sys.executable, "-c", OWNER_PROGRAM, tmp_path]
    with subprocess.Popen(command, cwd=repository, stdout=subprocess.PIPE) as owner:
        try:
            assert owner.stdout.readline() == b"ready\n"
            descendants = psutil.Process(owner.pid).children(recursive=True)
        finally:
            owner.kill()
    assert len(descendants) >= 6

    def has_ended(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(lambda: all(map(has_ended, descendants)), "every process to end")


def test_lab_has_no_device_that_leads_outside(lab):
    lab.add_host("phone", wifi=lab.add_wifi())
    devices = json.loads(lab.sandbox.run_script("ip -json address"))
    assert [device["ifname"] for device in devices] == ["lo", "port0", "port1", "port2"]
    assert not any(device["addr_info"] for device in devices)
    assert not Path("/run/netns/phone").exists()


def test_signals_reach_the_program(lab):
    process = lab.add_host("phone").start_process("sleep", "600")
    process.pause()
    assert process.get_system_process().status() == psutil.STATUS_STOPPED
    process.resume()
    assert process.terminate() == -signal.SIGTERM


def test_failure_reports_status_and_stderr(lab):
    process = lab.add_host("phone").start_process("sh", "-c", "echo bad flag >&2; exit 3")
    with pytest.raises(LabError, match=r"(?s)exit status 3.*\nbad flag"):
        process.wait_for_event("ready")


def test_clock_offset_shifts_the_monotonic_clock(lab):
    program = "import time; print('{\"now\": %f}' % time.monotonic())"
    host = lab.add_host("phone")
    process = host.start_process(sys.executable, "-c", program, clock_offset_s=5000)
    process.wait_for_success()
    assert 4900 < process.events[0]["now"] - time.monotonic() <= 5000
