"""The senders of files on one machine, and the observation of its receivers' disks."""

import hashlib
import itertools
import random
import threading
import time

from promise_check import files
from promise_check.deployment import Deployment
from promise_check.disks import sync_path
from promise_check.journal import Record
from promise_check.plan import PHONES, choose_skewed

FILE_SIZES = (0, 1, 30_000, 400_000, 1_000_000, 3_000_000, 8_000_000)
POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 0.3
DISK_SCAN_INTERVAL_S = 0.5


class TransferClients:
    """`earlier_records` are those of the machine's earlier starts."""

    def __init__(
        self,
        deployment: Deployment,
        earlier_records: list[Record],
        stop_event: threading.Event,
        abort_event: threading.Event,
    ) -> None:
        """No transfer starts after `stop_event`, and none continues after `abort_event`."""
        self._deployment = deployment
        self._journal = deployment.journal
        self._stop_event = stop_event
        self._abort_event = abort_event
        self.senders = [name for name in deployment.phones if name in PHONES]
        self._scanners = {
            name: files.DiskScanner(deployment.phones[name].receive_directory)
            for name in self.senders
        }
        transfers = [record for record in earlier_records if record["type"] == "transfer"]
        self._file_indices = itertools.count(len(transfers))
        completed_names = _find_completed_names(earlier_records)
        self._interrupted = [each for each in transfers if each["name"] not in completed_names]

    def scan_disks(self) -> None:
        for phone, scanner in self._scanners.items():
            # A partial file that is renamed meanwhile is found by the second call.
            self._journal.write_record(
                "disk_scan",
                time=time.monotonic(),
                phone=phone,
                partial=scanner.measure_partial_files(),
                complete=scanner.find_new_complete_files(),
            )

    def keep_scanning_disks(self, _: random.Random) -> None:
        while not self._abort_event.wait(DISK_SCAN_INTERVAL_S):
            self.scan_disks()

    def record_delivered_files(self) -> None:
        for phone in self.senders:
            directory = self._deployment.phones[phone].receive_directory
            for name, content_hash in files.hash_complete_files(directory):
                self._journal.write_record("delivered", phone=phone, name=name, hash=content_hash)

    def send_files(self, generator: random.Random) -> None:
        while self._interrupted:
            self._send_file(self._interrupted.pop())
        while not self._stop_event.wait(generator.uniform(0, 1)):
            self._send_file(self._create_transfer(generator))

    def _create_transfer(self, generator: random.Random) -> Record:
        machine = self._deployment.machine
        sender = choose_skewed(generator, self.senders)
        name = files.format_name(machine.index, next(self._file_indices))
        content = files.create_content(name.encode(), generator.choice(FILE_SIZES))
        (machine.disk_directory / name).write_bytes(content)
        sync_path(machine.disk_directory / name)
        sync_path(machine.disk_directory)
        transfer = {
            "name": name,
            "sender": sender,
            "receiver": choose_skewed(generator, [phone for phone in PHONES if phone != sender]),
            "size_bytes": len(content),
            "source_hash": hashlib.sha256(content).hexdigest(),
        }
        self._journal.write_record("transfer", **transfer)
        return transfer

    def _send_file(self, transfer: Record) -> None:
        """Run `send` again until it reports completion."""
        path = self._deployment.machine.disk_directory / transfer["name"]
        while not self._abort_event.is_set():
            if command := self._deployment.start_command(
                transfer["sender"], "send", transfer["receiver"], path, file_name=path.name
            ):
                while command.process.is_running:
                    if self._abort_event.wait(POLL_INTERVAL_S):
                        command.process.kill()
                command.record_exit()
                if "transfer_completed" in command.event_names:
                    path.unlink()
                    return
            time.sleep(RETRY_INTERVAL_S)


def _find_completed_names(records: list[Record]) -> set[str]:
    events = [record["event"] for record in records if "event" in record]
    # Only the events of `send` have a name.
    return {each.get("name", "") for each in events if each.get("event") == "transfer_completed"}
