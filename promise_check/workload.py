"""The clients: calls, transfers, lookups and address changes, skewed toward a few phones."""

import contextlib
import hashlib
import os
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from lab import Phone, Process, VoiceProbe
from lab.fleet import ANSWER_BRIDGE_PORT
from promise_check.deployment import CALL_PAIRS, Deployment
from promise_check.history import (
    CallRecord,
    CommandRun,
    DiskSample,
    HandshakeSample,
    StreamRecord,
    TransferRecord,
)

Task = Callable[[random.Random], None]

POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 0.3
LOOKUP_CLIENT_COUNT = 2
TRANSFER_CLIENT_COUNT = 2
FILE_SIZES = (0, 1, 30_000, 400_000, 1_000_000, 3_000_000, 8_000_000)
DISK_SAMPLE_INTERVAL_S = 1.0
DRAIN_TIMEOUT_S = 90
"""After the last fault: the 36 s hold, the 8 s retry, and the largest file on a shared link."""


def choose_skewed(generator: random.Random, phones: list[Phone]) -> Phone:
    """Choose with Zipf weights, so that the first phone is the busiest."""
    return generator.choices(phones, [1 / (index + 1) for index in range(len(phones))])[0]


class Workload:
    def __init__(self, deployment: Deployment, stop_event: threading.Event) -> None:
        self._deployment = deployment
        self._history = deployment.history
        self._stop_event = stop_event
        self._probes: list[tuple[CallRecord, VoiceProbe, VoiceProbe]] = []
        self.tasks: list[Task] = [self._change_addresses, self._sample_handshakes]
        self.tasks += [self._run_lookups] * LOOKUP_CLIENT_COUNT
        self.tasks += [partial(self._send_files, index) for index in range(TRANSFER_CLIENT_COUNT)]
        for index, (caller_index, callee_index) in enumerate(CALL_PAIRS):
            caller, callee = deployment.phones[caller_index], deployment.phones[callee_index]
            port = ANSWER_BRIDGE_PORT + 2 * (index + 1)
            call = CallRecord(caller.name, callee.name)
            self._history.calls.append(call)
            probes = caller.start_probe(port), callee.start_probe()
            self._probes.append((call, *probes))
            self.tasks.append(partial(self._keep_call_open, call, caller, port))
            # Half of the calls have silences, in which a path can fail unnoticed.
            self.tasks += [partial(self._talk, probe, index % 2 == 1) for probe in probes]

    def collect_results(self) -> None:
        """Call this after the tasks have ended."""
        for call, *probes in self._probes:
            for sender, receiver in (probes, probes[::-1]):
                sender.synchronize_log()
                receiver.synchronize_log()
                frames = sender.get_frames("sent"), receiver.get_frames("received")
                call.streams.append(StreamRecord(sender.host.name, receiver.host.name, *frames))
        receivers = {phone.name: phone for phone in self._deployment.phones}
        for transfer in self._history.transfers:
            for path in receivers[transfer.receiver].receive_directory.glob(f"{transfer.name}*"):
                transfer.delivered_hashes.append(hashlib.sha256(path.read_bytes()).hexdigest())

    def _talk(self, probe: VoiceProbe, has_silences: bool, generator: random.Random) -> None:
        while not self._stop_event.is_set():
            probe.start_talking()
            self._stop_event.wait(generator.uniform(1, 6) if has_silences else None)
            probe.stop_talking()
            self._stop_event.wait(generator.uniform(0.2, 6))

    def _keep_call_open(self, call: CallRecord, caller: Phone, port: int, _: random.Random) -> None:
        bridge = f"--udp-bridge=127.0.0.1:{port}=127.0.0.1:{port + 1}"
        while not self._stop_event.wait(RETRY_INTERVAL_S):
            if command := self._deployment.start_command(caller, "call", call.callee, bridge):
                process, run = command
                call.runs.append(run)
                while process.is_running and not self._stop_event.wait(POLL_INTERVAL_S):
                    pass
                if not process.is_running:
                    self._deployment.finish_run(process, run)

    def _run_to_exit(self, phone: Phone, command: str, peer: str = "") -> CommandRun | None:
        if not (started := self._deployment.start_command(phone, command, peer)):
            return None
        self._deployment.finish_run(*started)
        return started[1]

    def _run_lookups(self, generator: random.Random) -> None:
        phones = self._deployment.phones
        while not self._stop_event.wait(generator.uniform(0, 0.15)):
            peer = choose_skewed(generator, [self._deployment.roamer, *phones])
            phone = generator.choice([phone for phone in phones if phone is not peer])
            if run := self._run_to_exit(phone, "lookup", peer.name):
                self._history.lookups.append(run)

    def _change_addresses(self, generator: random.Random) -> None:
        link = self._deployment.roamer.wifi
        assert link.network is not None
        while not self._stop_event.wait(generator.uniform(0.3, 1.5)):
            link.attach(link.network, host_number=generator.randrange(10, 250))
            self._deployment.record_addresses(self._deployment.roamer)

    def _sample_handshakes(self, generator: random.Random) -> None:
        while not self._stop_event.wait(0.4):
            run = self._run_to_exit(generator.choice(self._deployment.phones), "status")
            if run and run.exit_status == 0:
                self._history.handshake_samples += [
                    HandshakeSample(
                        run.phone,
                        peer["name"],
                        run.start_time,
                        run.end_time,
                        peer["handshake_count"],
                    )
                    for peer in run.events[-1]["peers"]
                ]

    def _send_files(self, client_index: int, generator: random.Random) -> None:
        phones = self._deployment.phones
        file_count = 0
        while not self._stop_event.wait(generator.uniform(0, 1)):
            sender = choose_skewed(generator, phones)
            receiver = choose_skewed(generator, [phone for phone in phones if phone is not sender])
            content = generator.randbytes(generator.choice(FILE_SIZES))
            file_count += 1
            path = self._deployment.lab.output_directory / f"file{client_index}-{file_count:05}"
            path.write_bytes(content)
            content_hash = hashlib.sha256(content).hexdigest()
            transfer = TransferRecord(
                sender.name, receiver.name, path.name, len(content), content_hash
            )
            self._history.transfers.append(transfer)
            self._send_file(transfer, sender, path, partial(_sample_disk, receiver, path, content))

    def _send_file(
        self,
        transfer: TransferRecord,
        sender: Phone,
        path: Path,
        sample_disk: Callable[[], DiskSample],
    ) -> None:
        while not self._has_drain_expired():
            if command := self._deployment.start_command(sender, "send", transfer.receiver, path):
                process, run = command
                transfer.runs.append(run)
                self._watch_transfer(process, transfer, sample_disk)
                self._deployment.finish_run(process, run)
                transfer.disk_samples.append(sample_disk())
                if run.get_events("transfer_completed"):
                    return
            time.sleep(RETRY_INTERVAL_S)

    def _watch_transfer(
        self, process: Process, transfer: TransferRecord, sample_disk: Callable[[], DiskSample]
    ) -> None:
        sample_time = time.monotonic()
        while process.is_running:
            if self._has_drain_expired():
                process.kill()
            if time.monotonic() > sample_time + DISK_SAMPLE_INTERVAL_S:
                transfer.disk_samples.append(sample_disk())
                sample_time = time.monotonic()
            time.sleep(POLL_INTERVAL_S)

    def _has_drain_expired(self) -> bool:
        return time.monotonic() > self._history.end_time + DRAIN_TIMEOUT_S


def _sample_disk(receiver: Phone, source_path: Path, content: bytes) -> DiskSample:
    """Find the longest prefix of `content` in the receiver's partial and complete files."""
    sample_time = time.monotonic()
    intact_bytes = 0
    # A partial file that is renamed meanwhile is found by the second pattern.
    for pattern in (".roamlink-*", f"{source_path.name}*"):
        for path in receiver.receive_directory.glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                intact_bytes = max(intact_bytes, _get_prefix_size(path.read_bytes(), content))
    return DiskSample(sample_time, intact_bytes)


def _get_prefix_size(first: bytes, second: bytes) -> int:
    """Compare by blocks first: a loop over each byte would starve the recorder's threads."""
    block_size = 4096
    for offset in range(0, len(second), block_size):
        blocks = [data[offset : offset + block_size] for data in (first, second)]
        if blocks[0] != blocks[1]:
            return offset + len(os.path.commonprefix(blocks))
    return len(second)
