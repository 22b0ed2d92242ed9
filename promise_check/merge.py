"""Merges the journals and packet captures of all machines into one history."""

import bisect
import itertools
import re
from collections import defaultdict
from operator import itemgetter
from pathlib import Path

from lab.capture import read_capture
from lab.stream_report import FrameRecord
from promise_check.application_phone import split_calls
from promise_check.check_groups import list_member_runs
from promise_check.clock import Clock
from promise_check.deployment import BYSTANDER, UNLEASED_PORT
from promise_check.files import NAME_SIZE
from promise_check.history import (
    CallRecord,
    CommandRun,
    DiskSample,
    Fault,
    FaultKind,
    HandshakeSample,
    History,
    Stall,
    StrayPacket,
    StreamRecord,
    TransferRecord,
)
from promise_check.journal import Record, find_recordings, read_journal, recover_timed_events
from promise_check.plan import (
    APPLICATION_PHONES,
    CALL_PAIRS,
    ELASTIC_PHONES,
    GROUP_PHONES,
    PHONES,
    ROAMER,
    Plan,
)

MEDIA_HEADER_BITS = 0xC0
"""In the first byte of a media packet; see docs/formats/packet-protection.md."""
PLAINTEXT_PATTERN = re.compile(rb"\x80\x6f.{10}\x00{8}", re.DOTALL)
"""A voice probe's frame: an RTP header and a payload of 8 or more zeros."""
ELASTIC_CALL_INDEX = len(CALL_PAIRS)
JOURNAL_LAG_S = 0.2
"""A program that loses its power may not have written the events of this last interval."""


def merge_recordings(output_directory: Path) -> History:
    """Raises `ValueError` unless every machine's recorder ran to its end."""
    if not (recordings := find_recordings(output_directory, 0)):
        raise ValueError(f"{output_directory} has no recording of machine 0")
    if len(recordings) > 1:
        raise ValueError("machine 0 has the true clock, so its recorder must not restart")
    plan = Plan(**next(read_journal(recordings[0]))["plan"])
    merger = _Merger(plan)
    for machine_index in range(plan.machine_count):
        merger.add_machine(machine_index, find_recordings(output_directory, machine_index))
    return merger.complete_history()


def list_disk_samples(transfer: TransferRecord, scans: list[Record]) -> list[DiskSample]:
    """Up to the scan that finds the complete file, which the final hashes then cover."""
    if not transfer.runs or transfer.size_bytes < NAME_SIZE:
        return []
    first = bisect.bisect(scans, transfer.runs[0].start_time, key=itemgetter("time"))
    # A scan's time is its start, so the previous scan may have found a small file complete.
    later_scans = itertools.islice(scans, max(first - 1, 0), None)
    return [
        DiskSample(scan["time"], scan["partial"].get(transfer.name, 0))
        for scan in itertools.takewhile(lambda s: transfer.name not in s["complete"], later_scans)
    ]


def _list_call_indexes(history: History, phone: str, speaker: str) -> list[int]:
    """Return the call of `phone` with `speaker` or, if it has none, all its calls."""
    calls = {
        index: (call.caller, call.callee)
        for index, call in enumerate(history.calls)
        if phone in (call.caller, call.callee)
    }
    return [index for index, phones in calls.items() if speaker in phones] or list(calls)


class _Merger:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._history = History(
            server_names=plan.servers,
            servers_by_address={plan.get_server_address(name): name for name in plan.servers},
            link_names={
                phone: [f"{phone}/wlan0", f"{phone}/lte0"]
                for phone in (*PHONES, *APPLICATION_PHONES)
            },
            calls=[CallRecord(*pair) for pair in CALL_PAIRS],
        )
        self._history.calls.append(CallRecord(*ELASTIC_PHONES, is_elastic=True))
        for pair in itertools.combinations(GROUP_PHONES, 2):
            self._history.calls.append(CallRecord(*pair, group_owner=GROUP_PHONES[0]))
        self._history.link_names[ROAMER] = [f"{ROAMER}/wlan0"]
        self._transfers: dict[str, TransferRecord] = {}
        self._status_runs: list[CommandRun] = []
        self._unfinished_sends: dict[tuple[str, float], FrameRecord] = {}
        self._frames: dict[tuple[str, int, str], list[FrameRecord]] = defaultdict(list)
        self._disk_scans: dict[str, list[Record]] = defaultdict(list)
        self._delivered_files: list[Record] = []
        self._runs_by_stdout_path: dict[str, CommandRun] = {}
        # Of the current machine. The ids are those of its current recording.
        self._runs: dict[int, CommandRun] = {}
        self._faults: dict[int, Fault] = {}
        self._interrupted_faults: list[Fault] = []

    def add_machine(self, machine_index: int, recordings: list[Path]) -> None:
        devices = self._plan.get_devices(machine_index)
        mesh_phones = [phone for phone in self._plan.mesh_phones if phone in devices]
        self._history.mesh_pairs += itertools.permutations(mesh_phones, 2)
        is_finished = False
        for recording in recordings:
            records = list(read_journal(recording))
            if not (is_finished := records[-1]["type"] == "finished"):
                records += recover_timed_events(recording.parent, records)
            samples = [record for record in records if record["type"] == "clock_sample"]
            if machine_index > 0 and not samples:
                raise ValueError(f"{recording} has no sample of machine 0's clock")
            clock = Clock(samples if machine_index > 0 else [])
            self._history.clock_error_ms = max(self._history.clock_error_ms, 2 * clock.error_ms)
            self._runs, self._faults = {}, {}
            for record in records:
                record["time"] = clock.convert_time(record["time"])
                self._add_record(record, machine_index)
            self._add_capture(recording / f"{BYSTANDER}-eth0.pcap", clock)
            if not is_finished:
                last_time = max(record["time"] for record in records)
                self._add_power_loss(devices, last_time - JOURNAL_LAG_S)
        if not is_finished:
            raise ValueError(f"the recorder of machine {machine_index} did not finish")

    def complete_history(self) -> History:
        history = self._history
        for run in history.daemon_runs:
            if run.phone == ELASTIC_PHONES[0]:
                history.calls[ELASTIC_CALL_INDEX].runs += split_calls(run)
        for call_index, call in enumerate(history.calls):
            if call.group_owner:
                call.runs = list_member_runs(history, call)
            for sender, receiver in itertools.permutations((call.caller, call.callee)):
                call.streams.append(self._create_stream(call_index, sender, receiver))
        for record in self._delivered_files:
            transfer = self._transfers[record["name"]]
            is_right_phone = record["phone"] == transfer.receiver
            transfer.delivered_hashes.append(record["hash"] if is_right_phone else record["phone"])
        history.transfers = list(self._transfers.values())
        for transfer in history.transfers:
            transfer.disk_samples = list_disk_samples(transfer, self._disk_scans[transfer.receiver])
        history.lookups = [run for run in history.lookups if run.exit_status is not None]
        history.handshake_samples = [
            HandshakeSample(
                run.phone, peer["name"], run.start_time, run.end_time, peer["handshake_count"]
            )
            for run in self._status_runs
            if run.exit_status == 0
            for peer in run.events[-1]["peers"]
        ]
        return history

    def _add_record(self, record: Record, machine_index: int) -> None:
        history, time = self._history, record["time"]
        match record["type"]:
            case "sent" | "received" as direction:
                frame = FrameRecord(time, record["data"].encode())
                self._frames[direction, record["call"], record["phone"]].append(frame)
            case "command":
                self._add_command(record)
            case "event" if "frame" in record["event"]:
                event, phone = record["event"], self._runs[record["id"]].phone
                frame = FrameRecord(time, event["frame"].encode())
                run_key = (phone, self._runs[record["id"]].start_time)
                if event["event"] == "sending":
                    self._unfinished_sends[run_key] = frame
                    return
                if event["event"] == "sent":
                    self._unfinished_sends.pop(run_key, None)
                    history.send_durations_s[frame.data] = event["duration_s"]
                for call_index in _list_call_indexes(history, phone, event.get("speaker", phone)):
                    self._frames[event["event"], call_index, phone].append(frame)
            case "event":
                self._runs[record["id"]].events.append(record["event"] | {"lab_time": time})
            case "recovered_event":
                run = self._runs_by_stdout_path[record["stdout_path"]]
                run.events.append(record["event"] | {"lab_time": time})
            case "exit":
                run = self._runs[record["id"]]
                run.end_time, run.exit_status = time, record["status"]
                run.error_output = record["error_output"]
            case "fault":
                fault = Fault(FaultKind(record["kind"]), record["target"], time)
                fault.description = record["description"]
                self._faults[record["id"]] = fault
                history.add_fault(fault)
            case "fault_end":
                self._faults.pop(record["id"]).end_time = time
            case "devices_started":
                while self._interrupted_faults:
                    self._interrupted_faults.pop().end_time = time
            case "stalls":
                for name, duration_ms in record["durations_ms"].items():
                    # The kernel accounts a wait when it ends, so it may precede the interval.
                    start_time = time - record["interval_s"] - duration_ms / 1000
                    target = f"emulator{machine_index}" if name == "emulator" else name
                    history.stalls.append(Stall(target, start_time, time, duration_ms))
            case "network_stall":
                duration_ms = record["duration_ms"]
                target = f"network{machine_index}"
                history.stalls.append(Stall(target, time - duration_ms / 1000, time, duration_ms))
            case "random_loss":
                key = record["link"], record["is_uplink"]
                history.random_losses[key].append((time, time + record["duration_s"]))
            case "run_interval" if machine_index == 0:
                history.start_time, history.end_time = time, time + record["duration_s"]
            case "addresses":
                history.host_addresses.setdefault(record["phone"], set()).update(
                    record["addresses"]
                )
            case "takeover":
                history.takeover_times[record["address"]] = time
            case "transfer":
                fields = {key: record[key] for key in record.keys() - {"type", "time"}}
                self._transfers[record["name"]] = TransferRecord(**fields)
            case "disk_scan":
                self._disk_scans[record["phone"]].append(record)
            case "delivered":
                self._delivered_files.append(record)
            case "error":
                history.recorder_errors.append((time, record["message"]))

    def _add_command(self, record: Record) -> None:
        run = CommandRun(record["device"], record.get("peer", ""), record["time"])
        self._runs[record["id"]] = self._runs_by_stdout_path[record["stdout_path"]] = run
        match record["name"]:
            case "daemon":
                self._history.daemon_runs.append(run)
            case "call":
                self._history.calls[CALL_PAIRS.index((run.phone, run.peer))].runs.append(run)
            case "send":
                self._transfers[record["file_name"]].runs.append(run)
            case "lookup":
                self._history.lookups.append(run)
            case "status":
                self._status_runs.append(run)

    def _add_power_loss(self, devices: list[str], time: float) -> None:
        """It lasts until the next recording has started its devices."""
        for device in devices:
            fault = Fault(FaultKind.POWER_LOSS, device, time, description="power loss")
            self._history.add_fault(fault)
            self._interrupted_faults.append(fault)
        self._interrupted_faults += self._faults.values()
        for run in self._runs.values():
            if run.end_time > time:
                run.end_time, run.exit_status = time + JOURNAL_LAG_S, None

    def _add_capture(self, path: Path, clock: Clock) -> None:
        for packet in read_capture(path):
            address, port = packet.destination
            if packet.is_sent or not port or not packet.payload:
                continue
            has_plaintext = bool(PLAINTEXT_PATTERN.search(packet.payload))
            if has_plaintext or packet.payload[0] & MEDIA_HEADER_BITS == MEDIA_HEADER_BITS:
                time, connection_id = clock.convert_time(packet.time), packet.payload[1:5]
                self._history.stray_packets.append(
                    StrayPacket(time, packet.source[0], address, connection_id, has_plaintext)
                )
            elif port == UNLEASED_PORT:
                self._history.unleased_control_packet_count += 1

    def _create_stream(self, call_index: int, sender: str, receiver: str) -> StreamRecord:
        received_data = {frame.data for frame in self._frames["received", call_index, receiver]}
        # A kill can come between an application's last `send_frame` and its "sent" event.
        sent = self._frames["sent", call_index, sender] + [
            frame
            for (phone, _), frame in self._unfinished_sends.items()
            if phone == sender and frame.data in received_data
        ]
        sent.sort(key=lambda frame: frame.time)
        sent_data = {frame.data for frame in sent}

        def is_missing_from_journal(frame: FrameRecord) -> bool:
            losses = self._history.find_faults(
                [sender], frame.time, frame.time, FaultKind.POWER_LOSS
            )
            return any(frame.time < loss.start_time + 2 * JOURNAL_LAG_S for loss in losses)

        received = [
            frame
            for frame in self._frames["received", call_index, receiver]
            if frame.data in sent_data or not is_missing_from_journal(frame)
        ]
        return StreamRecord(sender, receiver, sent, received)
