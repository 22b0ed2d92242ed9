"""The tower failure demo: a group call and a file survive the loss of a network and a server."""

import argparse
import filecmp
import itertools
import random
import shutil
import sys
import textwrap
import time
from dataclasses import dataclass
from pathlib import Path

from lab.errors import LabError
from lab.fleet import Fleet, Phone, Server
from lab.network import Nat
from lab.process import Process
from lab.recorder import Recorder, build_stream_lane
from lab.sandbox import BUILD_DIRECTORY
from lab.speech import write_received_audio, write_speech_payloads
from lab.stream_report import StreamReport
from lab.testbed import Lab
from lab.timeline import Figure, Lane, Marker, Section, Span, Timeline, write_timeline
from lab.voice import Stream

FILE_SIZE_BYTES = 20_000_000
MAX_GAP_MS = 300
TALK_BEFORE_TRANSFER_S = 2
TRANSFER_BEFORE_FAILURE_S = 3
SERVER_KILL_DELAY_S = 0.5
OBSERVATION_S = 10
TRANSFER_TIMEOUT_S = 40

DESCRIPTION = (
    "Five phones share one Wi-Fi access point and each has LTE. The access point fails with no "
    "signal to the phones, and half a second later the busiest of three servers is killed. On LTE, "
    "alice, bob and erin are behind symmetric NATs, so they need a relay."
)


@dataclass(frozen=True)
class CrewMember:
    name: str
    lte_nat: Nat
    voice: str
    text: str


CREW = (
    CrewMember("alice", Nat.SYMMETRIC, "en-us+f3", "The north bridge is closed. Use the ferry."),
    CrewMember("bob", Nat.SYMMETRIC, "en-gb", "Understood. We have twelve people and two boats."),
    CrewMember("carol", Nat.PORT_PRESERVING, "en-gb+f2", "I am sending the survey of the dam."),
    CrewMember("dave", Nat.PORT_PRESERVING, "en-us", "The water is rising at the second marker."),
    CrewMember("erin", Nat.SYMMETRIC, "en-us+f4", "The shelter has room for forty more."),
)


class Demo:
    def __init__(self, lab: Lab) -> None:
        self.directory = lab.output_directory
        self.fleet = Fleet(lab)
        self.fleet.start_servers()
        self.access_point = lab.add_wifi()
        self.phones = {member.name: self._add_phone(member) for member in CREW}
        self.source_path = self.directory / "inputs" / "survey.bin"
        self.source_path.write_bytes(random.randbytes(FILE_SIZE_BYTES))
        self.recorder = Recorder(self.fleet, list(self.phones.values()))
        self.pairs: list[tuple[Phone, Phone]] = []
        self.streams: list[Stream] = []
        self.markers: list[Marker] = []
        self.figures: list[Figure] = []
        self.failure_times: dict[str, float] = {}
        """By the name of the failed network or server."""
        self.start_time = time.monotonic()

    def run(self) -> None:
        """Run the scenario, and write its figures, audio and timeline."""
        with self.recorder:
            transfer = self._run_scenario()
            end_time = time.monotonic()
        reports = {stream.name: stream.get_report(end_time=end_time) for stream in self.streams}
        self.figures = [*self._judge_calls(reports), *self.figures, self._judge_file()]
        for name, report in reports.items():
            file_name = f"{name.replace(' -> ', '-to-')}.wav"
            write_received_audio(report.frames, self.directory / "audio" / file_name)
        timeline = self._build_timeline(reports, transfer, end_time)
        write_timeline(timeline, self.directory / "timeline.html")

    def _add_phone(self, member: CrewMember) -> Phone:
        lte = self.fleet.lab.add_lte(member.lte_nat)
        phone = self.fleet.add_phone(member.name, wifi=self.access_point, lte=lte)
        phone.voice_payload_path = self.directory / "inputs" / f"{member.name}.opus-packets"
        text = f"This is {member.name}. {member.text}"
        write_speech_payloads(text, member.voice, phone.voice_payload_path)
        return phone

    def _run_scenario(self) -> Process:
        alice, bob, carol, dave, erin = self.phones.values()
        self.streams += alice.start_group_call([bob, carol, dave], speakers=[alice, carol])
        self.pairs += itertools.combinations([alice, bob, carol, dave], 2)
        self._add_marker("alice and carol are talking on one channel with bob and dave")
        time.sleep(TALK_BEFORE_TRANSFER_S)
        transfer = carol.start_transfer(dave, self.source_path)
        self._add_marker("carol sends 20 MB to dave")
        time.sleep(TRANSFER_BEFORE_FAILURE_S)

        self._record_wifi_use()
        self.failure_times[self.access_point.name] = self.access_point.fail()
        self._add_marker("Wi-Fi fails silently for the whole crew")
        server = self._find_busiest_server(SERVER_KILL_DELAY_S)
        self.failure_times[server.name] = time.monotonic()
        self._add_marker(f"{server.name}, the busiest server, gets SIGKILL")
        server.process.kill()

        call_time = time.monotonic()
        call = erin.start_call(alice)
        self.streams += call.streams
        self.pairs.append((erin, alice))
        setup_ms = (call.forward.wait_for_audio(frame_count=1) - call_time) * 1000
        self._add_marker("a new call from erin to alice has audio")
        self.figures.append(Figure("New call, from command to audio", f"{setup_ms:.0f} ms"))

        transfer.wait_for_success(TRANSFER_TIMEOUT_S)
        self._add_marker("the transfer is complete")
        time.sleep(max(0, call_time + OBSERVATION_S - time.monotonic()))
        return transfer

    def _add_marker(self, label: str) -> None:
        self.markers.append(Marker(time.monotonic(), label))
        print(f"{self.markers[-1].time - self.start_time:5.1f} s  {label}", flush=True)

    def _record_wifi_use(self) -> None:
        """Check that the network about to fail is the one in use."""
        ratios = []
        for phone in {phone for pair in self.pairs for phone in pair}:
            wifi_bytes, lte_bytes = (
                link.get_counters().sent_bytes for link in phone.links.values()
            )
            ratios.append(wifi_bytes / (wifi_bytes + lte_bytes))
        value = f"{min(ratios):.0%} to {max(ratios):.0%}"
        self.figures.append(Figure("Bytes on Wi-Fi before it failed, per phone", value))

    def _find_busiest_server(self, duration_s: float) -> Server:
        def get_sent_bytes(server: Server) -> int:
            return server.wired.get_counters().sent_bytes

        initial_bytes = {server: get_sent_bytes(server) for server in self.fleet.servers}
        time.sleep(duration_s)
        return max(initial_bytes, key=lambda server: get_sent_bytes(server) - initial_bytes[server])

    def _judge_calls(self, reports: dict[str, StreamReport]) -> list[Figure]:
        figures = [
            Figure(
                f"Audio gap, {name}",
                f"{report.gap_ms} ms ({report.on_time_ratio:.1%} of {len(report.frames)} on time)",
                f"at most {MAX_GAP_MS} ms",
                report.gap_ms <= MAX_GAP_MS,
            )
            for name, report in reports.items()
        ]
        counts = {
            "Late frames": sum(report.late_count for report in reports.values()),
            "Duplicate frames": sum(report.duplicate_count for report in reports.values()),
            "Reordered frames": sum(report.reordered_count for report in reports.values()),
            "Misdelivered frames": sum(report.misdelivered_count for report in reports.values()),
        }
        figures += [Figure(name, str(count), "0", count == 0) for name, count in counts.items()]
        handshake_counts = {
            phone.get_peer_status(peer)["handshake_count"]
            for pair in self.pairs
            for phone, peer in (pair, pair[::-1])
        }
        value = ", ".join(map(str, sorted(handshake_counts)))
        return [*figures, Figure("Handshakes per connection", value, "1", handshake_counts == {1})]

    def _judge_file(self) -> Figure:
        received_path = self.phones["dave"].receive_directory / self.source_path.name
        is_identical = received_path.exists() and filecmp.cmp(
            self.source_path, received_path, False
        )
        value = "identical" if is_identical else "missing or different"
        return Figure("Received 20 MB file", value, "identical", is_identical)

    def _build_timeline(
        self, reports: dict[str, StreamReport], transfer: Process, end_time: float
    ) -> Timeline:
        def get_failure_spans(name: str) -> list[Span]:
            start = self.failure_times.get(name)
            return [Span(start, end_time, "failed", is_failure=True)] if start else []

        link_lanes = []
        for phone in self.phones.values():
            wifi_spans = get_failure_spans(self.access_point.name)
            link_lanes.append(self.recorder.build_link_lane(phone.wifi, wifi_spans))
            link_lanes.append(self.recorder.build_link_lane(phone.lte))
        for server in self.fleet.servers:
            spans = get_failure_spans(server.name)
            link_lanes.append(self.recorder.build_link_lane(server.wired, spans))
        progress = [
            (event["lab_time"], event["acknowledged_bytes"] / 1e6)
            for event in transfer.get_events("progress")
        ]
        sections = [
            Section(
                "Frame delay, with the 110 ms deadline dashed and gaps in red",
                [build_stream_lane(name, report) for name, report in reports.items()],
            ),
            Section("Active path, from roamlink status", self.recorder.build_path_lanes()),
            Section("Acknowledged file bytes", [Lane("carol -> dave", [], progress, "MB", "area")]),
            Section("Links, sent plus received", link_lanes),
        ]
        return Timeline(
            "Roamlink: calls and a file survive a network failure",
            self.start_time,
            end_time,
            sections,
            DESCRIPTION,
            self.markers,
            self.figures,
        )


def print_figures(figures: list[Figure]) -> None:
    name_width = max(len(figure.name) for figure in figures)
    value_width = max(len(figure.value) for figure in figures)
    for figure in figures:
        verdict = f"{'ok' if figure.is_met else 'MISSED'}: {figure.target}" if figure.target else ""
        print(f"{figure.name:{name_width}}  {figure.value:{value_width}}  {verdict}".rstrip())


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.demo", description=__doc__)
    parser.add_argument(
        "--output-directory",
        type=Path,
        help="a new or empty directory (default: demo/ in the build directory, replaced each run)",
    )
    directory: Path | None = parser.parse_args().output_directory
    if directory is None:
        directory = BUILD_DIRECTORY / "demo"
        shutil.rmtree(directory, ignore_errors=True)
    elif directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        parser.error(f"--output-directory {directory} is not an empty directory")
    print(textwrap.fill(DESCRIPTION, 90), end="\n\n", flush=True)
    try:
        for name in ("audio", "inputs"):
            (directory / name).mkdir(parents=True)
        with Lab(directory) as lab:
            demo = Demo(lab)
            demo.run()
    except (LabError, OSError) as error:
        print(f"error: {error}\nLogs are in {directory / 'logs'}", file=sys.stderr)
        return 1
    print()
    print_figures(demo.figures)
    print(
        f"\nTimeline:        {directory / 'timeline.html'}\nReceived audio:  {directory / 'audio'}"
    )
    return 0 if all(figure.is_met for figure in demo.figures) else 1


if __name__ == "__main__":
    sys.exit(main())
