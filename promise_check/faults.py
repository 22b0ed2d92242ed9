"""Applies the scheduled faults of one machine's links, NATs, phones and servers."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import replace

from lab import Direction, Link, Network, Server
from lab.fleet import Device
from promise_check.deployment import Deployment
from promise_check.history import FaultKind
from promise_check.schedule import DISK_LOSS_ACTIONS, NAT_ACTIONS, Action, ScheduledFault

FLAP_COUNT = 3
THROTTLED_MBIT_S = 0.06
"""With 85 bytes of overhead, frames of 20 bytes fill 70% of it, and frames of 80 bytes 110%."""
MAX_DISK_LOSS_DELAY_S = 1.5
"""Less than DISK_LOSS_SPACING_S, so that two machines never both find the pool recovered."""
FAILED_DIRECTIONS = {
    Action.UPLINK_FAILURE: Direction.UPLINK,
    Action.DOWNLINK_FAILURE: Direction.DOWNLINK,
}
DEVICE_FAULT_KINDS = {
    Action.PAUSE: FaultKind.PAUSE,
    Action.CUT_OFF: FaultKind.CUT_OFF,
    Action.PARTITION: FaultKind.PARTITION,
    Action.ONE_WAY_PARTITION: FaultKind.PARTITION,
    Action.KILL: FaultKind.KILL,
    Action.KILL_OLD_DISK: FaultKind.KILL_OLD_DISK,
    Action.KILL_EMPTY_DISK: FaultKind.KILL_EMPTY_DISK,
}


def _get_name(link: Link) -> str:
    return f"{link.host.name}/{link.name}"


class FaultInjector:
    """Thread-safe. A fault is skipped for a link or a device that another fault is changing."""

    def __init__(self, deployment: Deployment, start_time: float) -> None:
        self._deployment = deployment
        self._journal = deployment.journal
        self._start_time = start_time
        self._lock = threading.Lock()
        self._nat_lock = threading.Lock()
        self._claimed_targets: set[str] = set()

    def apply_fault(self, fault: ScheduledFault) -> None:
        """Return when the fault has ended."""
        device = self._deployment.devices[fault.device]
        if not fault.link:
            with self._claim_targets([device.name]) as claimed:
                if claimed and self._is_tolerated(fault):
                    self._fail_device(device, fault)
            return
        link = device.links[fault.link]
        assert link.network is not None
        if fault.action in NAT_ACTIONS:
            self._rebind_nat(link.network, fault.action)
            return
        links = list(link.network.links) if fault.action is Action.NETWORK_FAILURE else [link]
        with self._claim_targets([_get_name(each) for each in links]) as claimed:
            if links := [each for each in links if _get_name(each) in claimed]:
                self._fail_links(links, fault)

    @contextlib.contextmanager
    def _claim_targets(self, targets: Sequence[str]) -> Iterator[set[str]]:
        with self._lock:
            claimed = set(targets) - self._claimed_targets
            self._claimed_targets |= claimed
        yield claimed
        with self._lock:
            self._claimed_targets -= claimed

    def _is_tolerated(self, fault: ScheduledFault) -> bool:
        """P4 tolerates the loss of a server's disk only if all other servers have recovered."""
        if fault.device not in self._deployment.servers or fault.action not in DISK_LOSS_ACTIONS:
            return True
        latest_time = self._start_time + fault.start_s + MAX_DISK_LOSS_DELAY_S
        return self._deployment.is_pool_recovered() and time.monotonic() < latest_time

    def _record_outage(
        self, links: Sequence[Link], action: Action
    ) -> contextlib.AbstractContextManager[None]:
        names = [_get_name(link) for link in links]
        return self._journal.record_faults(FaultKind.LINK_OUTAGE, names, action)

    def _fail_links(self, links: list[Link], fault: ScheduledFault) -> None:
        deployment, link = self._deployment, links[0]
        generator = random.Random(fault.start_s)
        if fault.action is Action.THROTTLE:
            profile = link.port.uplink
            with self._journal.record_faults(FaultKind.THROTTLE, [_get_name(link)], fault.action):
                link.set_profile(replace(profile, rate_mbit_s=THROTTLED_MBIT_S), Direction.UPLINK)
                time.sleep(fault.duration_s)
                link.set_profile(profile, Direction.UPLINK)
            return
        if fault.action in (Action.SILENT_FLAP, Action.SIGNALLED_FLAP):
            period_s = fault.duration_s / FLAP_COUNT
            down_s = period_s * generator.uniform(0.1, 0.9)
            is_signalled = fault.action is Action.SIGNALLED_FLAP
            for _ in range(FLAP_COUNT):
                with self._record_outage(links, fault.action):
                    link.flap(down_s=down_s, up_s=0, count=1, is_signalled=is_signalled)
                time.sleep(period_s - down_s)
            return
        with self._record_outage(links, fault.action):
            if fault.action is Action.MOVE:
                networks = deployment.access_points if link.name == "wlan0" else deployment.towers
                link.attach(generator.choice(networks))
                deployment.record_addresses(deployment.phones[fault.device])
            elif fault.action is Action.UDP_BLOCK:
                link.block_udp()
                time.sleep(fault.duration_s)
                link.unblock_udp()
            else:
                directions = FAILED_DIRECTIONS.get(fault.action, Direction.BOTH)
                deployment.lab.fail_links(*links, directions=directions)
                time.sleep(fault.duration_s)
                deployment.lab.restore_links(*links)

    def _rebind_nat(self, network: Network, action: Action) -> None:
        with self._nat_lock, self._record_outage(network.links, action):
            if action is Action.ADDRESS_TAKEOVER:
                address = network.public_address
                # The first record stands if the power is lost before the second.
                self._journal.write_record("takeover", address=address)
                change_time = self._deployment.bystander.wired.take_over_address(network)
                self._journal.write_record("takeover", address=address, time=change_time)
            else:
                network.rebind_nat()

    def _fail_device(self, device: Device, fault: ScheduledFault) -> None:
        kind = DEVICE_FAULT_KINDS[fault.action]
        with self._journal.record_faults(kind, [device.name], fault.action):
            if kind is FaultKind.PAUSE:
                device.process.pause()
                time.sleep(fault.duration_s)
                device.process.resume()
            elif kind is FaultKind.CUT_OFF:
                device.wired.fail()
                time.sleep(fault.duration_s)
                device.wired.restore()
            elif kind is FaultKind.PARTITION:
                assert isinstance(device, Server)
                self._partition_server(device, fault)
            else:
                self._restart_device(device, fault)

    def _partition_server(self, server: Server, fault: ScheduledFault) -> None:
        """Phones still reach the server. In a one-way partition, the other servers hear it."""
        plan = self._deployment.plan
        peers = ", ".join(map(plan.get_server_address, plan.servers))
        output_verdict = "drop" if fault.action is Action.PARTITION else "accept"
        server.run_script(f"""nft -f - <<END
            table ip partition {{
                chain input {{ type filter hook input priority 0; ip saddr {{ {peers} }} drop; }}
                chain output {{
                    type filter hook output priority 0; ip daddr {{ {peers} }} {output_verdict};
                }}
            }}\nEND""")
        time.sleep(fault.duration_s)
        server.run_script("nft delete table ip partition")

    def _restart_device(self, device: Device, fault: ScheduledFault) -> None:
        self._deployment.kill_device(device)
        time.sleep(fault.duration_s)
        disk = self._deployment.disks[device.name]
        if fault.action is Action.KILL_EMPTY_DISK:
            disk.erase_state()
        elif fault.action is Action.KILL_OLD_DISK:
            disk.restore_backup()
        else:
            disk.take_backup()
        self._deployment.start_device(device)
