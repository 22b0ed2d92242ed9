"""Runs one machine's part of the workload and the faults in a lab, and writes its journal."""

import random
import sys
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import asdict
from functools import partial
from pathlib import Path

from lab import Lab, Process, wait_until
from promise_check.backbone import connect_machines
from promise_check.deployment import Deployment, Machine
from promise_check.faults import FaultInjector
from promise_check.journal import (
    Journal,
    Record,
    find_recordings,
    get_recording_directory,
    read_journal,
    recover_deliveries,
)
from promise_check.plan import Plan
from promise_check.schedule import create_schedule
from promise_check.stall_monitor import SAMPLE_INTERVAL_S
from promise_check.transfer_clients import TransferClients
from promise_check.workload import Task, Workload

TRANSFER_CLIENT_COUNT = 2
DRAIN_TIMEOUT_S = 90
"""After the last fault: the 36 s hold, the 8 s retry, and the largest file on a shared link."""


def record_machine(
    plan: Plan, machine: Machine, output_directory: Path, start_unix_time: float | None
) -> None:
    """Run until the plan's end. After a power loss, call it again with the same arguments.

    Without `start_unix_time`, which several machines need, the run starts when it is set up.
    """
    recordings = find_recordings(output_directory, machine.index)
    earlier_records = [
        record
        for recording in recordings
        for record in read_journal(recording)
        if record["type"] in ("takeover", "transfer", "event", "recovered_event")
    ]
    directory = get_recording_directory(output_directory, machine.index, len(recordings))
    journal = Journal(directory)
    journal.write_record("started", plan=asdict(plan))
    for record in recover_deliveries(recordings):
        journal.write_record("recovered_event", **record)
        earlier_records.append({"type": "recovered_event", **record})
    lost_addresses = {each["address"] for each in earlier_records if each["type"] == "takeover"}
    addresses = plan.get_public_subnet(machine.index).hosts()
    machine.disk_directory.mkdir(parents=True, exist_ok=True)
    with Lab(
        directory,
        seed=plan.seed,
        public_addresses=(address for address in addresses if str(address) not in lost_addresses),
        first_network_number=plan.get_network_numbers(machine.index).start,
    ) as lab:
        clock_probe = _start_clock_probe(plan, machine, directory, journal)
        connect_machines(lab, plan, machine.index)
        recorder = _Recorder(Deployment(lab, plan, machine, journal), earlier_records)
        recorder.start_devices()
        if start_unix_time is None:
            recorder.wait_for_registrations()
            start_unix_time = time.time()
        recorder.run(time.monotonic() + start_unix_time - time.time(), clock_probe)
    journal.write_record("finished")
    journal.close()


def _start_clock_probe(
    plan: Plan, machine: Machine, directory: Path, journal: Journal
) -> Process | None:
    if not plan.machines:
        return None
    arguments = [sys.executable, "-m", "promise_check.clock_probe", str(machine.index)]
    process = Process([], [*arguments, *plan.machines], directory / "clock-probe")
    process.forward_events(lambda event: journal.write_record(event.pop("event"), **event))
    return process


def _sleep_until(wake_time: float) -> None:
    time.sleep(max(0, wake_time - time.monotonic()))


def _join_threads(threads: list[threading.Thread]) -> None:
    for thread in threads:
        thread.join()


class _Recorder:
    def __init__(self, deployment: Deployment, earlier_records: list[Record]) -> None:
        self._deployment = deployment
        self._journal = deployment.journal
        self._stop_event = threading.Event()
        self._abort_event = threading.Event()
        self._workload = Workload(deployment, self._stop_event)
        self._transfers = TransferClients(
            deployment, earlier_records, self._stop_event, self._abort_event
        )

    def start_devices(self) -> None:
        # This scan sees what a power loss left, before the product can repair it.
        self._transfers.scan_disks()
        for device in self._deployment.devices.values():
            self._deployment.start_device(device)
        self._journal.write_record("devices_started")

    def wait_for_registrations(self) -> None:
        daemons = [self._deployment.daemons[name] for name in self._deployment.phones]
        wait_until(
            lambda: all("registered" in daemon.event_names for daemon in daemons),
            "every phone to register",
        )

    def run(self, start_time: float, clock_probe: Process | None) -> None:
        end_time = start_time + self._deployment.plan.end_s
        monitors = self._start_tasks(
            "monitor", [self._monitor_programs, self._transfers.keep_scanning_disks]
        )
        _sleep_until(start_time)
        self._journal.write_record(
            "run_interval", time=start_time, duration_s=end_time - start_time
        )
        clients = self._start_tasks("client", self._workload.tasks)
        sender_count = TRANSFER_CLIENT_COUNT if self._transfers.senders else 0
        clients += self._start_tasks("sender", [self._transfers.send_files] * sender_count)
        self._apply_faults(start_time)
        _sleep_until(end_time)
        self._stop_event.set()
        drain_timer = threading.Timer(DRAIN_TIMEOUT_S, self._abort_event.set)
        drain_timer.start()
        _join_threads(clients)
        if clock_probe:
            # The other machines' transfers need this machine's servers and receivers.
            clock_probe.write_stdin(b"1")
            while clock_probe.is_running and not self._abort_event.wait(SAMPLE_INTERVAL_S):
                pass
            clock_probe.close_stdin()
            clock_probe.wait_for_success()
        drain_timer.cancel()
        self._abort_event.set()
        _join_threads(monitors)
        self._workload.stop_probes()
        self._transfers.record_delivered_files()

    def _apply_faults(self, start_time: float) -> None:
        """Skip the faults that were due while the machine had no power."""
        injector = FaultInjector(self._deployment, start_time)
        elapsed_s = time.monotonic() - start_time
        threads = []
        for fault in create_schedule(self._deployment.plan):
            if fault.device in self._deployment.devices and fault.start_s > elapsed_s:
                _sleep_until(start_time + fault.start_s)
                threads.append(self._start_thread(partial(injector.apply_fault, fault)))
        _join_threads(threads)

    def _monitor_programs(self, _: random.Random) -> None:
        while not self._abort_event.wait(SAMPLE_INTERVAL_S):
            self._deployment.record_stalls_and_losses()
            self._deployment.record_crashes()

    def _start_tasks(self, label: str, tasks: list[Task]) -> list[threading.Thread]:
        plan, directory = self._deployment.plan, self._deployment.lab.output_directory
        return [
            self._start_thread(
                partial(task, plan.create_generator(f"{directory.name}/{label}/{index}"))
            )
            for index, task in enumerate(tasks)
        ]

    def _start_thread(self, function: Callable[[], None]) -> threading.Thread:
        """An exception ends only its thread, and the checker reports it."""

        def run_function() -> None:
            try:
                function()
            except Exception:
                self._journal.write_record("error", message=traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread
