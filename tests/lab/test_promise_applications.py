"""A recorder that falls behind delays no application, event time or fault."""

import time
from pathlib import Path

import psutil

from promise_check.application_phone import ApplicationPhone
from promise_check.deployment import Command
from promise_check.journal import Journal, read_journal


def test_application_writes_to_a_file_and_times_its_own_events(lab, fleet):
    fleet.run_command("enroll", "member1")
    phone = ApplicationPhone(lab.sandbox, "member1", fleet.directory / "devices" / "member1")
    phone.add_link("wlan0", lab.add_wifi())
    start_time = time.monotonic()
    phone.start_application(seed=1)
    ready_event = phone.process.wait_for_event("ready")
    journal = Journal(lab.output_directory / "machine0-start0")
    Command(journal, phone.process)
    process_id = phone.process.get_system_process().pid
    assert Path(f"/proc/{process_id}/fd/1").is_file()
    phone.process.kill()
    journal.close()

    _, record, *_ = read_journal(lab.output_directory / "machine0-start0")
    assert start_time < record["time"] < ready_event["lab_time"]


def test_signal_needs_no_second_search_for_the_process(lab, monkeypatch):
    process = lab.add_host("host").start_process("sleep", 60)
    system_process = process.get_system_process()
    with monkeypatch.context() as patch:
        patch.delattr(psutil.Process, "children")
        process.pause()
    assert system_process.status() == psutil.STATUS_STOPPED
