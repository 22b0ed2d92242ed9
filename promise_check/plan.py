"""What all machines of a run agree on in advance: devices, addresses, load and times."""

import enum
import itertools
import json
import random
import subprocess
from dataclasses import asdict, dataclass, field
from functools import cached_property
from ipaddress import IPv4Network
from pathlib import Path
from typing import Self

from lab.fleet import SERVER_PORT, ZONE_COUNT
from lab.sandbox import find_program

PHONES = tuple(f"phone{index}" for index in range(6))
"""They call, send files and look up. The first is the busiest."""
ROAMER = "roamer"
"""A phone that only changes its address."""
ELASTIC_PHONES = ("elastic0", "elastic1")
"""The caller and the callee of an elastic call, through the library. They do nothing else."""
GROUP_PHONES = tuple(f"member{index}" for index in range(4))
"""The members of a group call, through the library. The first is its owner."""
STREAM_PHONES = ("writer", "reader")
"""The two ends of one stream after another, through the library."""
APPLICATION_PHONES = (*ELASTIC_PHONES, *GROUP_PHONES, *STREAM_PHONES)
MIN_BITS_PER_S, MAX_BITS_PER_S = 8_000, 32_000
CALL_PAIRS = tuple(
    (PHONES[caller], PHONES[callee])
    for caller, callee in ((0, 1), (0, 2), (0, 3), (3, 4), (4, 5), (5, 0))
)
"""Each phone is the callee once, since it has one bridge to answer with."""
SERVER_COUNTS = (3, 3, 5)
MESH_SHARE = 0.3
INTERNET_SUBNET = IPv4Network("203.0.113.0/24")
FIRST_SERVER_HOST_NUMBER = 10
FIRST_BYSTANDER_HOST_NUMBER = 100
NETWORK_NUMBERS_PER_MACHINE = 10
WARM_UP_S = 3
COOL_DOWN_S = 6
"""Calls and lookups continue after the last fault, so that their recovery is checked."""
PLAN_FILE_NAME = "plan.json"


class FaultGroup(enum.StrEnum):
    LINKS = "links"
    OUTAGES = "outages"
    PHONES = "phones"
    SERVERS = "servers"
    ELASTIC = "elastic"
    GROUP_CALL = "group_call"
    STREAMS = "streams"


def choose_skewed(generator: random.Random, names: list[str] | tuple[str, ...]) -> str:
    """Choose with Zipf weights, so that the first name is the most frequent."""
    return generator.choices(names, [1 / (index + 1) for index in range(len(names))])[0]


@dataclass(frozen=True)
class Plan:
    seed: int
    duration_s: float
    """Of the faults."""
    fault_interval_s: float
    """The mean time between link faults; the other kinds are rarer."""
    fault_groups: list[str] = field(default_factory=lambda: list(FaultGroup))
    machines: list[str] = field(default_factory=list)
    """HOST:PORT of each machine. Empty for a run on one machine."""

    @classmethod
    def load(cls, fleet_directory: Path) -> Self:
        return cls(**json.loads((fleet_directory / PLAN_FILE_NAME).read_text()))

    def create_fleet(self, fleet_directory: Path) -> None:
        """Create the keys of all devices, and store this plan beside them."""
        servers = [
            f"--server={name}={self.get_server_address(name)}:{SERVER_PORT}"
            f",zone=zone{index % ZONE_COUNT}"
            for index, name in enumerate(self.servers)
        ]
        phones = [*PHONES, ROAMER, *APPLICATION_PHONES]
        for arguments in (["init", *servers], ["enroll", "--no-publish", *phones]):
            subprocess.run(
                [find_program("roamlink"), "fleet", *arguments, "--fleet-dir", fleet_directory],
                stdout=subprocess.DEVNULL,
                check=True,
            )
        (fleet_directory / PLAN_FILE_NAME).write_text(json.dumps(asdict(self), indent=1))

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed}/{purpose}")

    @property
    def machine_count(self) -> int:
        return max(len(self.machines), 1)

    @property
    def end_s(self) -> float:
        """When the clients stop, from the start of the run."""
        return WARM_UP_S + self.duration_s + COOL_DOWN_S

    @cached_property
    def servers(self) -> list[str]:
        server_count = self.create_generator("servers").choice(SERVER_COUNTS)
        return [f"server{index + 1}" for index in range(server_count)]

    @cached_property
    def mesh_phones(self) -> list[str]:
        generator = self.create_generator("mesh")
        return [phone for phone in PHONES if generator.random() < MESH_SHARE]

    def get_devices(self, machine_index: int) -> list[str]:
        """Phones are placed in pairs, so that some calls share an access point or a mesh."""
        pairs = [PHONES[index : index + 2] for index in range(0, len(PHONES), 2)]
        groups = [(ROAMER,), *pairs, *((server,) for server in self.servers)]
        names = [name for group in groups[machine_index :: self.machine_count] for name in group]
        hosts = zip(APPLICATION_PHONES, itertools.cycle(pairs))
        return names + [phone for phone, pair in hosts if pair[0] in names]

    def get_host_number(self, server: str) -> int:
        return FIRST_SERVER_HOST_NUMBER + self.servers.index(server)

    def get_server_address(self, server: str) -> str:
        return str(INTERNET_SUBNET[self.get_host_number(server)])

    def get_public_subnet(self, machine_index: int) -> IPv4Network:
        """Return the addresses of a machine's NATs. Each address takeover uses up one."""
        return IPv4Network(f"198.18.{machine_index}.0/24" if self.machines else "198.18.0.0/16")

    @staticmethod
    def get_network_numbers(machine_index: int) -> range:
        first_number = machine_index * NETWORK_NUMBERS_PER_MACHINE + 1
        return range(first_number, first_number + NETWORK_NUMBERS_PER_MACHINE)
