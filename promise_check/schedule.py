"""The faults of a run and their times, which every machine derives from the seed."""

import enum
import random
from collections.abc import Callable
from dataclasses import dataclass, replace

from promise_check.plan import (
    ELASTIC_PHONES,
    GROUP_PHONES,
    PHONES,
    ROAMER,
    STREAM_PHONES,
    WARM_UP_S,
    FaultGroup,
    Plan,
    choose_skewed,
)

OUTAGE_DURATIONS_S = (0.5, 2, 5, 12, 25, 29.9)
"""Of all paths of a phone. The last is the 30 s of P5, less the recorder's own latency."""
LATE_RETURN_S = 3
"""After an outage of all links, one of them returns this much later."""
THROTTLE_SHARE = 0.4
DISK_LOSS_SPACING_S = 2
"""The least time from a server's disk loss to the next; see `MAX_DISK_LOSS_DELAY_S`."""


class Action(enum.StrEnum):
    SILENT_FAILURE = "silent failure"
    UPLINK_FAILURE = "uplink failure"
    DOWNLINK_FAILURE = "downlink failure"
    NETWORK_FAILURE = "network failure"
    SILENT_FLAP = "silent flap"
    SIGNALLED_FLAP = "signalled flap"
    MOVE = "move"
    UDP_BLOCK = "UDP block"
    THROTTLE = "throttle"
    NAT_REBIND = "NAT rebind"
    ADDRESS_TAKEOVER = "address takeover"
    PAUSE = "pause"
    CUT_OFF = "cut-off"
    PARTITION = "partition"
    ONE_WAY_PARTITION = "one-way partition"
    KILL = "kill"
    KILL_OLD_DISK = "kill with an old disk"
    KILL_EMPTY_DISK = "kill with an empty disk"


DISK_LOSS_ACTIONS = (Action.KILL_OLD_DISK, Action.KILL_EMPTY_DISK)
NAT_ACTIONS = (Action.NAT_REBIND, Action.ADDRESS_TAKEOVER)
LASTING_LINK_ACTIONS = (
    Action.SILENT_FAILURE,
    Action.UPLINK_FAILURE,
    Action.DOWNLINK_FAILURE,
    Action.NETWORK_FAILURE,
    Action.SILENT_FLAP,
    Action.SIGNALLED_FLAP,
    Action.UDP_BLOCK,
)


@dataclass(frozen=True)
class ScheduledFault:
    action: Action
    device: str
    duration_s: float = 0
    link: str = ""
    start_s: float = 0
    """From the start of the run."""


def _draw_link_faults(plan: Plan, generator: random.Random) -> list[ScheduledFault]:
    phone = choose_skewed(generator, PHONES)
    link = generator.choice(["wlan0", "wlan0", "lte0"])
    duration_s = generator.uniform(0.5, 5)
    match generator.randrange(12):
        case 0:
            return [
                ScheduledFault(Action.NETWORK_FAILURE, phone, duration_s, link),
                ScheduledFault(Action.CUT_OFF, generator.choice(plan.servers), duration_s),
            ]
        case 1 | 2:
            # The standby's address changes, and then the usual active link fails.
            delay_s = generator.uniform(0.2, 6)
            return [
                ScheduledFault(generator.choice(NAT_ACTIONS), phone, 0, "lte0"),
                ScheduledFault(Action.SILENT_FAILURE, phone, duration_s, "wlan0", delay_s),
            ]
        case 3 | 4 | 5:
            return [ScheduledFault(generator.choice([Action.MOVE, *NAT_ACTIONS]), phone, 0, link)]
        case _:
            return [ScheduledFault(generator.choice(LASTING_LINK_ACTIONS), phone, duration_s, link)]


def _draw_outage(plan: Plan, generator: random.Random) -> list[ScheduledFault]:
    phone = generator.choice(PHONES)
    links = ["wlan0", "lte0", *(["mesh0"] if phone in plan.mesh_phones else [])]
    late_link = generator.choice(links)
    duration_s = generator.choice(OUTAGE_DURATIONS_S)
    return [
        ScheduledFault(
            Action.SILENT_FAILURE, phone, duration_s + LATE_RETURN_S * (link == late_link), link
        )
        for link in links
    ]


def _draw_phone_fault(_: Plan, generator: random.Random) -> list[ScheduledFault]:
    action = generator.choice([Action.PAUSE, Action.KILL, Action.KILL, *DISK_LOSS_ACTIONS])
    duration_s = generator.choice(OUTAGE_DURATIONS_S if action is Action.PAUSE else (0, 0.5, 3))
    return [ScheduledFault(action, generator.choice([*PHONES, ROAMER]), duration_s)]


def _draw_server_faults(plan: Plan, generator: random.Random) -> list[ScheduledFault]:
    partition = generator.choice([Action.PARTITION, Action.ONE_WAY_PARTITION])
    action = generator.choice(
        [Action.PAUSE, Action.CUT_OFF, partition, Action.KILL, *DISK_LOSS_ACTIONS]
    )
    duration_s = generator.uniform(0, 6)
    if action in DISK_LOSS_ACTIONS:
        server = generator.choice(plan.servers)
        return [ScheduledFault(action, server, duration_s, start_s=DISK_LOSS_SPACING_S)]
    failed_count = generator.choice([1, 1, len(plan.servers) - 1, len(plan.servers)])
    servers = generator.sample(plan.servers, failed_count)
    return [ScheduledFault(action, server, duration_s) for server in servers]


def _draw_elastic_faults(plan: Plan, generator: random.Random) -> list[ScheduledFault]:
    """Slow uplinks, or another group's faults of one phone, on one of `ELASTIC_PHONES`."""
    phone = generator.choice(ELASTIC_PHONES)
    if generator.random() < THROTTLE_SHARE:
        duration_s = generator.uniform(4, 12)
        return [
            ScheduledFault(Action.THROTTLE, phone, duration_s, link) for link in ("wlan0", "lte0")
        ]
    return _draw_faults_of_phone(phone, plan, generator)


def _draw_group_call_faults(plan: Plan, generator: random.Random) -> list[ScheduledFault]:
    return _draw_faults_of_phone(generator.choice(GROUP_PHONES), plan, generator)


def _draw_stream_faults(plan: Plan, generator: random.Random) -> list[ScheduledFault]:
    """Half are pauses and kills, since resumption is what a stream promises."""
    phone = generator.choice(STREAM_PHONES)
    if generator.getrandbits(1):
        return [replace(fault, device=phone) for fault in _draw_phone_fault(plan, generator)]
    return _draw_faults_of_phone(phone, plan, generator)


def _draw_faults_of_phone(phone: str, plan: Plan, generator: random.Random) -> list[ScheduledFault]:
    (draw_faults,) = generator.choices(
        [_draw_link_faults, _draw_outage, _draw_phone_fault], [8, 1, 1]
    )
    return [
        replace(fault, device=phone)
        for fault in draw_faults(plan, generator)
        if fault.device not in plan.servers and fault.link != "mesh0"
    ]


GROUPS: dict[str, tuple[Callable[[Plan, random.Random], list[ScheduledFault]], int]] = {
    FaultGroup.LINKS: (_draw_link_faults, 1),
    FaultGroup.OUTAGES: (_draw_outage, 6),
    FaultGroup.PHONES: (_draw_phone_fault, 4),
    FaultGroup.SERVERS: (_draw_server_faults, 2),
    FaultGroup.ELASTIC: (_draw_elastic_faults, 2),
    FaultGroup.GROUP_CALL: (_draw_group_call_faults, 2),
    FaultGroup.STREAMS: (_draw_stream_faults, 2),
}
"""What draws a group's next faults, and its mean interval in units of `Plan.fault_interval_s`."""


def create_schedule(plan: Plan) -> list[ScheduledFault]:
    """The faults of one group follow each other, and the groups run concurrently."""
    schedule = []
    end_s = WARM_UP_S + plan.duration_s
    for group in plan.fault_groups:
        draw_faults, interval_factor = GROUPS[group]
        generator = plan.create_generator(f"faults/{group}")
        time_s: float = WARM_UP_S
        while time_s < end_s:
            time_s += generator.uniform(0.2, 1.8) * plan.fault_interval_s * interval_factor
            faults = draw_faults(plan, generator)
            for fault in faults:
                if (start_s := time_s + fault.start_s) < end_s:
                    duration_s = min(fault.duration_s, end_s - start_s)
                    schedule.append(replace(fault, start_s=start_s, duration_s=duration_s))
            time_s += max(fault.start_s + fault.duration_s for fault in faults)
    return sorted(schedule, key=lambda fault: fault.start_s)
