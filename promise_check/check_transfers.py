"""P3: acknowledged bytes, resumption, and delivery exactly once."""

from promise_check.history import DISK_LOSS_KINDS, History, TransferRecord
from promise_check.verdict import Verdict


def check_transfers(history: History, verdict: Verdict) -> None:
    for transfer in history.transfers:
        if transfer.runs:
            _check_offsets(history, transfer, verdict)
            _check_delivery(history, transfer, verdict)


def _describe(transfer: TransferRecord) -> str:
    return f"{transfer.name} from {transfer.sender} to {transfer.receiver}"


def _has_lost_disk(history: History, transfer: TransferRecord, end_time: float) -> bool:
    phones = [transfer.sender, transfer.receiver]
    start_time = transfer.runs[0].start_time
    return bool(history.find_faults(phones, start_time, end_time, *DISK_LOSS_KINDS))


def _check_offsets(history: History, transfer: TransferRecord, verdict: Verdict) -> None:
    events = [event for run in transfer.runs for event in run.events]
    acknowledgements: list[tuple[float, int]] = []
    acknowledged_bytes = 0
    for event in events:
        time = event["lab_time"]
        match event.get("event"):
            case "transfer_started":
                check, offset = "p3.resume", event["offset_bytes"]
            case "progress":
                check, offset = "p3.progress", event["acknowledged_bytes"]
            case "transfer_completed":
                check, offset = "p3.progress", transfer.size_bytes
            case "receiver_data_lost":
                is_expected = _has_lost_disk(history, transfer, time)
                verdict.expect(is_expected, "p3.data_lost", time, f"{_describe(transfer)}: {event}")
                acknowledged_bytes = event["offset_bytes"]
                acknowledgements.append((time, acknowledged_bytes))
                continue
            case _:
                continue
        # A sender that lost its disk starts a new transfer. A receiver's loss must be reported.
        start_time = transfer.runs[0].start_time
        may_restart = history.find_faults([transfer.sender], start_time, time, *DISK_LOSS_KINDS)
        if acknowledged_bytes and not may_restart:
            message = f"{_describe(transfer)}: {event} after {acknowledged_bytes=}"
            verdict.expect(offset >= acknowledged_bytes, check, time, message)
        acknowledged_bytes = offset
        acknowledgements.append((time, offset))
    for sample in transfer.disk_samples:
        offsets = [offset for time, offset in acknowledgements if time < sample.time]
        if offsets and not _has_lost_disk(history, transfer, sample.time + 1):
            message = f"{_describe(transfer)}: {sample} after acknowledged_bytes={offsets[-1]}"
            verdict.expect(sample.intact_bytes >= offsets[-1], "p3.on_disk", sample.time, message)


def _check_delivery(history: History, transfer: TransferRecord, verdict: Verdict) -> None:
    last_run = transfer.runs[-1]
    time, name = last_run.end_time, _describe(transfer)
    is_completed = bool(last_run.get_events("transfer_completed"))
    verdict.expect(is_completed, "p3.completes", time, f"{name}: {last_run.events[-1:]}")
    for content_hash in transfer.delivered_hashes:
        verdict.expect(content_hash == transfer.source_hash, "p3.content", time, name)
    if not is_completed:
        return
    verdict.counts["p3.bytes_delivered"] += transfer.size_bytes
    copy_count = len(transfer.delivered_hashes)
    # A device that loses its state directory forgets which transfers it completed.
    is_once = copy_count == 1 or (copy_count > 1 and _has_lost_disk(history, transfer, time))
    verdict.expect(is_once, "p3.exactly_once", time, f"{name}: {copy_count} copies")
    is_announced = any(
        transfer.name in event["path"]
        for run in history.daemon_runs
        if run.phone == transfer.receiver
        for event in run.get_events("file_received")
    )
    is_excused = _has_lost_disk(history, transfer, time + 1)
    verdict.expect(is_announced or is_excused, "p3.announced", time, f"{name}: no file_received")
