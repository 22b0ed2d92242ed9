"""Runs `storm_agent.cc` on the phones of a lab, and evaluates frames and a shared link's
packets.
"""

import collections
import functools
import itertools
import math
import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from lab import LinkProfile, Phone, wait_until
from lab.capture import read_capture
from lab.sandbox import find_program

FRAME_INTERVAL_S = 0.02
ELASTIC_BITRATES = (8000, 32000)
RENEWAL_INTERVAL_S = 4.35
MAX_GAP_MS = 300


class Agent:
    """A phone with the given networks, and the application on it."""

    def __init__(
        self, fleet, name, *, is_emergency=False, wifi=None, lte=None, mesh=None, wired=None
    ):
        self.name = name
        self.phone = Phone(fleet.lab.sandbox, name, fleet.directory / "devices" / name)
        self.phone.add_links(wifi=wifi, lte=lte, mesh=mesh, wired=wired)
        fleet.run_command("enroll", name, *["--emergency"] * is_emergency)
        offset_s = self.phone.clock_offset_s
        self.process = self.phone.start_process(
            find_program("storm_agent"),
            self.phone.state_directory,
            offset_s,
            self.phone.receive_directory,
            clock_offset_s=offset_s,
        )
        self.records = {}

    def send_command(self, *words):
        self.process.write_stdin(" ".join(map(str, words)).encode() + b"\n")

    def run_query(self, name):
        start_time = time.monotonic()
        self.send_command(name)
        return self.process.wait_for_event(name, since=start_time)

    def get_active_paths(self):
        """Return the local link's name and the candidate kind of the active path to each peer."""
        return {peer: (link, kind) for peer, link, kind, _ in self.run_query("paths")["paths"][:-1]}

    def load_records(self):
        self.records = collections.defaultdict(list)
        for kind, label, record_time, value in self.run_query("report")["records"][:-1]:
            self.records[kind, label].append((record_time, value))

    def get_records(self, kind, label=None, start_time=0, end_time=math.inf):
        return [
            record
            for (record_kind, record_label), records in self.records.items()
            if record_kind == kind and label in (None, record_label)
            for record in records
            if start_time <= record[0] < end_time
        ]


@dataclass(frozen=True)
class Stream:
    """One direction of a call."""

    sender: Agent
    receiver: Agent
    label: str

    def get_reverse(self):
        return Stream(self.receiver, self.sender, self.label)

    def schedule_talkspurt(self, start_time, duration_s):
        self.sender.send_command(
            "talk", self.label, f"{start_time:.6f}", round(duration_s / FRAME_INTERVAL_S)
        )

    def is_connected(self):
        return any(
            event["label"] == self.label for event in self.sender.process.get_events("connected")
        )

    def summarize_frames(self, start_time=0, end_time=math.inf):
        """Describe the frames that were submitted from `start_time` to `end_time`."""
        sent = self.sender.get_records("sent", self.label, start_time, end_time)
        delays_s = dict(self.receiver.get_records("received", self.label))
        lost_runs = [
            list(frames)
            for is_delivered, frames in itertools.groupby(sent, lambda frame: frame[0] in delays_s)
            if not is_delivered
        ]
        longest_run = max(lost_runs, key=len, default=[])
        delays_ms = sorted(
            round(delays_s[submit_time] * 1000)
            for submit_time, _ in sent
            if submit_time in delays_s
        )
        return {
            "sent_count": len(sent),
            "delivered_count": len(delays_ms),
            "gap_ms": round(len(longest_run) * FRAME_INTERVAL_S * 1000),
            "gap_start_s": round(longest_run[0][0] - start_time, 2) if longest_run else None,
            "median_delay_ms": delays_ms[len(delays_ms) // 2] if delays_ms else None,
            "max_delay_ms": max(delays_ms, default=None),
            "mean_frame_size": round(sum(size for _, size in sent) / max(len(sent), 1)),
            "refusal_count": len(
                self.sender.get_records("refused", self.label, start_time, end_time)
            ),
        }


_call_numbers = itertools.count()


def open_call(caller, callee, priority="normal", bitrates=(0, 0), deadline_ms=110):
    """Return the stream from `caller` to `callee` of a new call. `bitrates` (0, 0) gives fixed
    frames.
    """
    label = f"c{next(_call_numbers)}"
    caller.send_command("call", callee.name, label, priority, *bitrates, deadline_ms)
    return Stream(caller, callee, label)


def open_group_call(owner, members, priority="normal", bitrates=(0, 0)):
    """Return the streams from `owner` to each of `members`, after all members are connected to each
    other.
    """
    label = f"c{next(_call_numbers)}"
    owner.send_command(
        "call", ",".join(member.name for member in members), label, priority, *bitrates, 110
    )
    for agent in (owner, *members):
        peer_names = {peer.name for peer in (owner, *members) if peer is not agent}
        wait_until(
            lambda: peer_names <= agent.get_active_paths().keys(),  # noqa: B023
            f"the group's paths on {agent.name}",
        )
    return [Stream(owner, member, label) for member in members]


def wait_for_registrations(agents):
    for agent in agents:
        agent.process.wait_for_event("registered")


def wait_for_connections(streams):
    wait_until(lambda: all(stream.is_connected() for stream in streams), "all calls to connect")


def load_records(agents):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(Agent.load_records, agents))


def sleep_until(end_time):
    time.sleep(max(0, end_time - time.monotonic()))


def get_max_stall_ms(agents, start_time=0, end_time=math.inf):
    """Return the longest time above 20 ms by which an application submitted a frame late."""
    return round(
        1000
        * max(
            (
                value
                for agent in agents
                for _, value in agent.get_records("stalled", None, start_time, end_time)
            ),
            default=0,
        )
    )


def classify_packet(packet):
    """Return the packet's type, from the first bytes that docs/formats/ defines."""
    payload = packet.payload
    if packet.protocol != 17 or not payload:
        return "tcp" if packet.protocol == 6 else "other"
    if payload[0] == 0x6F:
        return "check_or_feedback"
    if payload[0] == 0x7E:
        return "voice"
    if payload[0] == 0x7F:
        # A long flow packet has its traffic class in byte 15. A probe's is that of a check.
        return {0: "voice", 5: "file"}.get(payload[15] & 0x07, "check_or_feedback")
    if 0x78 <= payload[0] <= 0x7D:
        return "handshake" if payload[13] in (0x40, 0x41) else "addressed"
    if 0x70 <= payload[0] <= 0x77:
        payload = payload[11:]
    if payload[0] >= 0x80:
        if payload[0] & 0x0F and not payload[0] & 0x10:
            return "file"
        return "voice" if payload[0] & 0x40 else "check_or_feedback"
    for limit, name in (
        (0x40, "stun"),
        (0x43, "handshake"),
        (0x48, "addressed"),
        (0x50, "local"),
        (0x68, "registry"),
    ):
        if payload[0] < limit:
            return name
    return "voice" if payload[0] == 0x6B else "binding"


class BackhaulCapture:
    """Records the packets that a network's router sends into its backhaul and receives from it."""

    def __init__(self, lab, network):
        self._lab = lab
        self._path = lab.output_directory / f"{network.name}-backhaul.pcap"
        self._port = network.router.wan_port
        self._port.capture_path = str(self._path)
        lab.sandbox.configure_ports(self._port)

    @functools.cached_property
    def packets(self):
        """The first access ends the capture."""
        self._port.capture_path = ""
        self._lab.sandbox.configure_ports(self._port)
        self._lab.get_statistics()
        packets = read_capture(self._path)
        self._path.unlink()
        return packets

    def get_rates_kbit_s(self, start_time, end_time, is_uplink=True):
        sizes = collections.Counter()
        for packet in self.packets:
            if packet.is_sent == is_uplink and start_time <= packet.time < end_time:
                sizes[classify_packet(packet)] += packet.size_bytes
                sizes["total"] += packet.size_bytes
        return {
            name: round(size * 8 / 1000 / (end_time - start_time))
            for name, size in sizes.most_common()
        }


class Crew:
    """Phones that share one Wi-Fi and one tower, and dispatchers on wired links.

    Only `members[0]` may open emergency calls. The first `stationary_count` members have no Wi-Fi.
    The tower's backhaul has no limit before `limit_backhaul`.
    """

    def __init__(
        self, lab, fleet, member_count, dispatcher_count=0, has_wifi=True, stationary_count=0
    ):
        self.lab = lab
        self.wifi = lab.add_wifi() if has_wifi else None
        self.tower = lab.add_lte()
        self.members = [
            Agent(
                fleet,
                f"crew{index}",
                is_emergency=index == 0,
                lte=self.tower,
                wifi=self.wifi if index >= stationary_count else None,
            )
            for index in range(member_count)
        ]
        self.dispatchers = [
            Agent(fleet, f"dispatcher{index}", wired=lab.internet)
            for index in range(dispatcher_count)
        ]
        self.moving_members = self.members[stationary_count:]
        self.agents = self.members + self.dispatchers
        self.capture = None
        wait_for_registrations(self.agents)

    def open_calls(self, pairs, **options):
        """Open a call for each (caller, callee), spread over a renewal interval so that no timers
        coincide.
        """
        streams = []
        for caller, callee in pairs:
            streams.append(open_call(caller, callee, **options))
            time.sleep(RENEWAL_INTERVAL_S / len(pairs))
        wait_for_connections(streams)
        return streams

    def open_member_calls(self, calls_per_member, **options):
        """Give each member `calls_per_member` (an even number) calls with other members."""
        return self.open_calls(
            [
                (member, self.members[(index + distance) % len(self.members)])
                for distance in range(1, calls_per_member // 2 + 1)
                for index, member in enumerate(self.members)
            ],
            **options,
        )

    def open_dispatcher_calls(self, calls_per_member, members=None, **options):
        return self.open_calls(
            [
                (member, self.dispatchers[(index + offset) % len(self.dispatchers)])
                for offset in range(calls_per_member)
                for index, member in enumerate(members or self.members)
            ],
            **options,
        )

    def limit_backhaul(self, rate_mbit_s, queue_ms=300):
        self.tower.set_backhaul_profile(LinkProfile(rate_mbit_s=rate_mbit_s, queue_ms=queue_ms))
        self.capture = BackhaulCapture(self.lab, self.tower)

    def prepare_ip_commands(self, get_commands):
        """Return a function that runs the `ip` commands `get_commands(phone)` on all members with
        Wi-Fi.
        """
        batches = [
            (member.phone.start_process("ip", "-batch", "-"), get_commands(member.phone))
            for member in self.moving_members
        ]

        def run_commands():
            start_time = time.monotonic()
            for process, commands in batches:
                process.write_stdin("".join(f"{command}\n" for command in commands).encode())
            return start_time

        return run_commands

    def set_lte_down(self):
        """Take the LTE interface of each member with Wi-Fi down, and return a function that brings
        them all up.
        """
        for member in self.moving_members:
            member.phone.lte.set_down()
        return self.prepare_ip_commands(
            lambda phone: [
                "link set lte0 up",
                f"address replace {phone.lte.addresses[0]} dev lte0",
                f"route replace default via {self.tower.gateways[0]} dev lte0 metric {phone.lte.route_metric} onlink",  # noqa: E501
            ]
        )

    def talk_until_failure(self, streams, duration_s):
        """Wait for 10 s. `streams` talk from 3 s before the return until `duration_s` after it."""
        start_time = time.monotonic() + 7
        for index, stream in enumerate(streams):
            stream.schedule_talkspurt(
                start_time + FRAME_INTERVAL_S * index / len(streams), duration_s + 3
            )
        sleep_until(start_time + 3)

    def count_refusals(self, start_time):
        return sum(len(agent.get_records("refused", None, start_time)) for agent in self.agents)

    def collect_results(self, origin_time, boundaries_s):
        """Wait until `boundaries_s[-1]` after `origin_time`, load the records, and print the
        backhaul's rates.
        """
        sleep_until(origin_time + boundaries_s[-1] + 0.5)
        load_records(self.agents)
        print(
            f"load average {os.getloadavg()[0]:.0f}, longest application stall",
            get_max_stall_ms(self.agents, origin_time),
            "ms",
        )
        for start_s, end_s in itertools.pairwise(boundaries_s):
            for name, is_uplink in (
                ("offered to the uplink", True),
                ("carried by the downlink", False),
            ):
                print(
                    f"{start_s} to {end_s} s, kbit/s {name}:",
                    self.capture.get_rates_kbit_s(
                        origin_time + start_s, origin_time + end_s, is_uplink
                    ),
                )


def get_max_gap_ms(streams, start_time, end_time):
    summaries = [stream.summarize_frames(start_time, end_time) for stream in streams]
    assert all(summary["sent_count"] > 0 for summary in summaries)
    print("RESULT", worst := max(summaries, key=lambda summary: summary["gap_ms"]))
    return worst["gap_ms"]


def get_delivered_ratio(stream, start_time, end_time):
    print("RESULT", summary := stream.summarize_frames(start_time, end_time))
    return summary["delivered_count"] / summary["sent_count"]
