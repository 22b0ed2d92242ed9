"""Seeded faults of links, NATs, phones and servers, which run concurrently."""

import contextlib
import enum
import random
import threading
import time
from collections.abc import Iterator, Sequence

from lab import Direction, Link, Network, Server
from lab.fleet import Device
from promise_check.deployment import Deployment
from promise_check.history import KILL_KINDS, Fault, FaultKind
from promise_check.workload import Task, choose_skewed

OUTAGE_DURATIONS_S = (0.5, 2, 5, 12, 25, 29.9)
"""Of all paths of a phone. The last is the 30 s of P5, less the recorder's own latency."""


class FaultGroup(enum.StrEnum):
    LINKS = "links"
    OUTAGES = "outages"
    PHONES = "phones"
    SERVERS = "servers"


class FaultInjector:
    """`mean_interval_s` is the mean time between link faults; the other kinds are rarer."""

    def __init__(
        self, deployment: Deployment, stop_event: threading.Event, mean_interval_s: float
    ) -> None:
        self._deployment = deployment
        self._stop_event = stop_event
        self._mean_interval_s = mean_interval_s
        self._lock = threading.Lock()
        self._server_lock = threading.Lock()
        self._faulty_targets: set[str] = set()
        self.tasks: dict[FaultGroup, Task] = {
            FaultGroup.LINKS: self._inject_link_faults,
            FaultGroup.OUTAGES: self._inject_total_outages,
            FaultGroup.PHONES: self._inject_phone_faults,
            FaultGroup.SERVERS: self._inject_server_faults,
        }

    def _wait_for_next_fault(self, generator: random.Random, interval_factor: float) -> bool:
        interval_s = generator.uniform(0.2, 1.8) * self._mean_interval_s * interval_factor
        return not self._stop_event.wait(interval_s)

    @contextlib.contextmanager
    def _record_faults(
        self, kind: FaultKind, targets: Sequence[str], description: str = ""
    ) -> Iterator[None]:
        faults = [Fault(kind, name, time.monotonic(), description=description) for name in targets]
        self._deployment.history.faults += faults
        yield
        for fault in faults:
            fault.end_time = time.monotonic()

    @contextlib.contextmanager
    def _claim_links(self, links: Sequence[Link], description: str) -> Iterator[list[Link]]:
        """Record an outage of those `links` that no other task is changing, and yield them."""
        with self._lock:
            claimed = [link for link in links if _get_name(link) not in self._faulty_targets]
            names = [_get_name(link) for link in claimed]
            self._faulty_targets.update(names)
        with self._record_faults(FaultKind.LINK_OUTAGE, names, description):
            yield claimed
        with self._lock:
            self._faulty_targets.difference_update(names)

    def _fail_links(
        self,
        links: Sequence[Link],
        duration_s: float,
        description: str,
        directions: Direction = Direction.BOTH,
    ) -> None:
        with self._claim_links(links, description) as claimed:
            self._deployment.lab.fail_links(*claimed, directions=directions)
            self._stop_event.wait(duration_s)
            self._deployment.lab.restore_links(*claimed)

    def _inject_link_faults(self, generator: random.Random) -> None:
        deployment = self._deployment
        while self._wait_for_next_fault(generator, 1):
            phone = choose_skewed(generator, deployment.phones)
            link = generator.choice([phone.wifi, phone.wifi, phone.lte])
            assert link.network is not None
            duration_s = generator.uniform(0.5, 5)
            match generator.randrange(12):
                case 0:
                    self._fail_links([link], duration_s, "silent failure")
                case 1:
                    direction = generator.choice([Direction.UPLINK, Direction.DOWNLINK])
                    self._fail_links([link], duration_s, f"{direction.name} failure", direction)
                case 2:
                    self._fail_links(link.network.links, duration_s, "network failure")
                case 3 | 4 as choice:
                    down_s, up_s = generator.uniform(0.05, 0.8), generator.uniform(0.05, 0.8)
                    is_signalled = choice == 4
                    with self._claim_links([link], f"flap, {is_signalled=}") as claimed:
                        for each in claimed:
                            each.flap(down_s=down_s, up_s=up_s, count=3, is_signalled=is_signalled)
                case 5:
                    networks = deployment.access_points if link is phone.wifi else deployment.towers
                    network = generator.choice(networks)
                    with self._claim_links([link], f"move to {network.name}") as claimed:
                        for each in claimed:
                            each.attach(network)
                            deployment.record_addresses(phone)
                case 8:
                    with self._claim_links([link], "UDP block") as claimed:
                        for each in claimed:
                            each.block_udp()
                            self._stop_event.wait(duration_s)
                            each.unblock_udp()
                case 9:
                    self._fail_network_and_server(link.network, generator, duration_s)
                case 10 | 11:
                    assert phone.lte.network is not None
                    self._rebind_nat(phone.lte.network, is_takeover=generator.random() < 0.5)
                    self._stop_event.wait(generator.uniform(1.2, 4))
                    self._fail_links([phone.wifi], duration_s, "failure after a standby's rebind")
                case choice:
                    self._rebind_nat(link.network, is_takeover=choice == 7)

    def _fail_network_and_server(
        self, network: Network, generator: random.Random, duration_s: float
    ) -> None:
        server = generator.choice(self._deployment.fleet.servers)
        with self._server_lock, self._record_faults(FaultKind.CUT_OFF, [server.name]):
            server.wired.fail()
            self._fail_links(network.links, duration_s, "network failure with a server")
            server.wired.restore()

    def _rebind_nat(self, network: Network, *, is_takeover: bool) -> None:
        names = [_get_name(link) for link in network.links]
        description = "address takeover" if is_takeover else "NAT rebind"
        with self._record_faults(FaultKind.LINK_OUTAGE, names, description):
            if is_takeover:
                address = network.public_address
                change_time = self._deployment.bystander.wired.take_over_address(network)
                self._deployment.history.takeover_times[address] = change_time
            else:
                network.rebind_nat()

    def _inject_total_outages(self, generator: random.Random) -> None:
        while self._wait_for_next_fault(generator, 6):
            links = list(generator.choice(self._deployment.phones).links.values())
            # One link returns after the others.
            generator.shuffle(links)
            duration_s = generator.choice(OUTAGE_DURATIONS_S)
            late_link = threading.Thread(
                target=self._fail_links, args=(links[:1], duration_s + 3, "total outage")
            )
            late_link.start()
            self._fail_links(links[1:], duration_s, "total outage")
            late_link.join()

    def _inject_phone_faults(self, generator: random.Random) -> None:
        while self._wait_for_next_fault(generator, 4):
            phone = generator.choice([*self._deployment.phones, self._deployment.roamer])
            kind = generator.choice([FaultKind.PAUSE, FaultKind.KILL, *KILL_KINDS])
            durations_s = OUTAGE_DURATIONS_S if kind is FaultKind.PAUSE else (0, 0.5, 3)
            self._fail_devices([phone], kind, generator.choice(durations_s))

    def _inject_server_faults(self, generator: random.Random) -> None:
        """At most one disk is lost before the pool has recovered, which is what P4 tolerates."""
        servers = self._deployment.fleet.servers
        while self._wait_for_next_fault(generator, 2):
            kind = generator.choice([FaultKind.PAUSE, FaultKind.CUT_OFF, *KILL_KINDS])
            failed_count = 1
            if kind in (FaultKind.PAUSE, FaultKind.CUT_OFF, FaultKind.KILL):
                failed_count = generator.choice([1, 1, len(servers) - 1, len(servers)])
            failed_servers = generator.sample(servers, failed_count)
            with self._server_lock:
                self._fail_devices(failed_servers, kind, generator.uniform(0, 6))
                self._deployment.wait_for_recovery()

    def _fail_devices(self, devices: Sequence[Device], kind: FaultKind, duration_s: float) -> None:
        with self._record_faults(kind, [device.name for device in devices]):
            for device in devices:
                self._start_device_fault(device, kind)
            self._stop_event.wait(duration_s)
            for device in devices:
                self._end_device_fault(device, kind)

    def _start_device_fault(self, device: Device, kind: FaultKind) -> None:
        if kind is FaultKind.PAUSE:
            device.process.pause()
        elif kind is FaultKind.CUT_OFF:
            assert isinstance(device, Server)
            device.wired.fail()
        else:
            self._deployment.kill_device(device)

    def _end_device_fault(self, device: Device, kind: FaultKind) -> None:
        deployment = self._deployment
        if kind is FaultKind.PAUSE:
            device.process.resume()
        elif kind is FaultKind.CUT_OFF:
            device.wired.restore()
        else:
            old_disk = deployment.get_disk_copy(device, "old")
            if kind is FaultKind.KILL_EMPTY_DISK:
                empty_disk = deployment.get_disk_copy(device, "empty")
                deployment.copy_disk(empty_disk, device.state_directory)
            elif kind is FaultKind.KILL_OLD_DISK:
                deployment.copy_disk(old_disk, device.state_directory)
            else:
                deployment.copy_disk(device.state_directory, old_disk)
            deployment.start_device(device)

    def back_up_disks(self) -> None:
        """Take the first old disk of each device. Each plain kill takes a later one."""
        deployment = self._deployment
        for device in [*deployment.fleet.servers, *deployment.phones, deployment.roamer]:
            device.process.pause()
            deployment.copy_disk(device.state_directory, deployment.get_disk_copy(device, "old"))
            device.process.resume()


def _get_name(link: Link) -> str:
    return f"{link.host.name}/{link.name}"
