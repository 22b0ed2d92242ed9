"""Voice probes: the applications at the ends of a call."""

import itertools
import math
import time
from dataclasses import dataclass
from pathlib import Path

from lab.node import Host
from lab.process import DEFAULT_TIMEOUT_S, wait_until
from lab.sandbox import find_program
from lab.stream_report import FrameRecord, StreamReport, check_stream

RTP_HEADER_SIZE = 12
SSRC_BYTES = slice(8, 12)
PAYLOAD_SIZE = 68
SETTLE_TIME_S = 0.25
"""A frame younger than this may still be in flight, and is left out of a report."""

_stream_ids = itertools.count(1)


class VoiceProbe:
    """Sends an 80-byte RTP packet every 20 ms while talking, and records all that it receives.

    `payload_path` holds the payloads to send in a loop; see `lab.speech`. `padding_size` makes
    frames larger, so that a packet capture can tell media from control packets. The default
    `stream_id`, the RTP SSRC, is unique within this Python process.
    """

    def __init__(
        self,
        host: Host,
        listen_port: int,
        target_port: int,
        *,
        target_address: str = "127.0.0.1",
        payload_path: Path | None = None,
        padding_size: int = 0,
        stream_id: int | None = None,
        is_stdout_file: bool = False,
    ) -> None:
        self.host = host
        self.stream_id = stream_id or next(_stream_ids)
        self.process = host.start_process(
            find_program("roamlink-lab-probe"),
            f"--listen-port={listen_port}",
            f"--target-address={target_address}",
            f"--target-port={target_port}",
            f"--stream-id={self.stream_id}",
            f"--padding={padding_size}",
            *([f"--payloads={payload_path}"] if payload_path else []),
            is_stdout_file=is_stdout_file,
        )
        self.process.wait_for_event("ready")

    def start_talking(self) -> None:
        self.process.write_stdin(b"1")

    def stop_talking(self) -> None:
        self.process.write_stdin(b"0")

    def synchronize_log(self) -> None:
        """Wait until `get_frames` has every frame that was sent before this call."""
        request_time = time.monotonic()
        self.process.write_stdin(b"?")
        self.process.wait_for_event("synchronized", since=request_time)

    def get_frames(self, event_name: str) -> list[FrameRecord]:
        """`event_name` is "sent" or "received"."""
        events = self.process.get_events(event_name)
        return [FrameRecord(event["time"], bytes.fromhex(event["frame"])) for event in events]


@dataclass(frozen=True)
class Stream:
    """One direction of a call."""

    sender: VoiceProbe
    receiver: VoiceProbe
    other_stream_ids: frozenset[int] = frozenset()
    """The other speakers of a group call, whose frames the receiver gets as well."""

    @property
    def name(self) -> str:
        return f"{self.sender.host.name} -> {self.receiver.host.name}"

    def get_report(self, start_time: float = 0, end_time: float = math.inf) -> StreamReport:
        """Judge the frames sent from `start_time` to `end_time`, by default up to now.

        Waits until those frames have had time to arrive.
        """
        end_time = time.monotonic() if end_time == math.inf else end_time
        time.sleep(max(0, end_time + SETTLE_TIME_S - time.monotonic()))
        received = [
            frame
            for frame in self.receiver.get_frames("received")
            if int.from_bytes(frame.data[SSRC_BYTES], "big") not in self.other_stream_ids
        ]
        if self.sender.process.is_running:
            # The sender logs a frame after sending it, so its log may be behind the receiver's.
            self.sender.synchronize_log()
        return check_stream(self.sender.get_frames("sent"), received, start_time, end_time)

    def wait_for_audio(
        self, *, frame_count: int = 25, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> float:
        """Wait for `frame_count` frames sent from now on, and return when the first arrived."""
        start_time = time.monotonic()

        def find_first_delivery() -> float | None:
            sent = {f.data for f in self.sender.get_frames("sent") if f.time >= start_time}
            times = [f.time for f in self.receiver.get_frames("received") if f.data in sent]
            return times[0] if len(times) >= frame_count else None

        return wait_until(find_first_delivery, f"{frame_count} frames of {self.name}", timeout_s)
