"""The systems of the failover benchmark. Each connects two phones' UDP bridges in a lab."""

import shutil
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

from lab import Call, Fleet, Host, Lab, LinkProfile, Stream, VoiceProbe, wait_until
from lab.sandbox import BUILD_DIRECTORY

PEER_SOURCE_DIRECTORY = Path(__file__).with_name("peers")
PEER_BUILD_DIRECTORY = BUILD_DIRECTORY / "benchmark-peers"
LISTEN_PORT = 5004
FORWARD_PORT = 5005
STUN_PORT = 3478

MPTCP_TUNING = """
    cd /proc/sys/net
    echo 20000 > ipv4/tcp_rto_min_us
    echo 1000 > ipv4/tcp_rto_max_ms
    echo 1 | tee ipv4/tcp_thin_linear_timeouts mptcp/stale_loss_cnt
    ip mptcp limits set subflows 2
"""

StartCall = Callable[[Lab, LinkProfile, LinkProfile], Call]
"""Takes the Wi-Fi and LTE profiles, and returns a connected, silent call from alice to bob."""


def find_missing_requirement(system: str) -> str | None:
    if system == "mptcp-tuned" and not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists():
        return "Linux 6.15 or later"
    if system.startswith("webrtc") and not shutil.which("npm"):
        return "Node.js and npm"
    return None


def build_peers() -> None:
    """Build the libwebrtc peers. They need the packages of scripts/packages/bench.txt and npm."""
    for command in (
        ["cmake", "-S", PEER_SOURCE_DIRECTORY, "-B", PEER_BUILD_DIRECTORY, "-G", "Ninja"],
        ["cmake", "--build", PEER_BUILD_DIRECTORY],
    ):
        subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)
    for name in ("package.json", "data_channel_bridge.js"):
        shutil.copy(PEER_SOURCE_DIRECTORY / name, PEER_BUILD_DIRECTORY)
    if not (PEER_BUILD_DIRECTORY / "node_modules").exists():
        subprocess.run(["npm", "install"], cwd=PEER_BUILD_DIRECTORY, check=True, stdout=sys.stderr)


def start_roamlink_call(lab: Lab, wifi: LinkProfile, lte: LinkProfile) -> Call:
    fleet = Fleet(lab)
    fleet.start_servers()
    alice, bob = (
        fleet.add_phone(name, wifi=lab.add_wifi(profile=wifi), lte=lab.add_lte(profile=lte))
        for name in ("alice", "bob")
    )
    return alice.start_call(bob, is_talking=False)


def start_data_channel_call(lab: Lab, wifi: LinkProfile, lte: LinkProfile) -> Call:
    command = ["node", PEER_BUILD_DIRECTORY / "data_channel_bridge.js"]
    return _start_webrtc_call(lab, wifi, lte, command)


def start_tuned_ice_call(lab: Lab, wifi: LinkProfile, lte: LinkProfile) -> Call:
    return _start_webrtc_call(lab, wifi, lte, [PEER_BUILD_DIRECTORY / "ice_bridge"])


def start_mptcp_call(lab: Lab, wifi: LinkProfile, lte: LinkProfile) -> Call:
    command = [sys.executable, PEER_SOURCE_DIRECTORY / "mptcp_bridge.py"]
    server = lab.add_host("server", wired=lab.internet)
    server.run_script(MPTCP_TUNING)
    server.start_process(*command, "server").wait_for_event("ready")
    phones = _add_phones(lab, wifi, lte)
    for phone in phones:
        phone.run_script(
            f"{MPTCP_TUNING}ip mptcp endpoint add {phone.lte.ipv4} dev lte0 subflow backup"
        )
        process = phone.start_process(
            *command, "phone", server.wired.ipv4, LISTEN_PORT, FORWARD_PORT
        )
        process.wait_for_event("connected")
    return Call(process, *_start_probes(phones))


def _add_phones(lab: Lab, wifi: LinkProfile, lte: LinkProfile) -> list[Host]:
    """Add phones with source routing as on Android, which these peers need to use LTE at all."""
    phones = []
    for name in ("alice", "bob"):
        phone = lab.add_host(name, wifi=lab.add_wifi(profile=wifi), lte=lab.add_lte(profile=lte))
        for link in phone.links.values():
            phone.run_script(f"""
                ip route add default dev {link.name} table {link.route_metric}
                ip rule add from {link.ipv4} table {link.route_metric}
            """)
        phones.append(phone)
    return phones


def _start_probes(phones: list[Host]) -> tuple[Stream, Stream]:
    alice, bob = (VoiceProbe(phone, FORWARD_PORT, LISTEN_PORT) for phone in phones)
    return Stream(alice, bob), Stream(bob, alice)


def _start_webrtc_call(
    lab: Lab, wifi: LinkProfile, lte: LinkProfile, command: Sequence[object]
) -> Call:
    """Signalling goes through pipes, with no delay."""
    server = lab.add_host("stun", wired=lab.internet)
    stun_options = ["-n", "--stun-only", "--no-cli", "--no-tls", "--no-dtls", "--log-file=stdout"]
    server.start_process("turnserver", *stun_options, "-m", 0, "-L", server.wired.ipv4)
    wait_until(lambda: server.is_udp_port_bound(STUN_PORT), "the STUN server to start")
    phones = _add_phones(lab, wifi, lte)
    caller, callee = (
        phone.start_process(*command, role, server.wired.ipv4, LISTEN_PORT, FORWARD_PORT)
        for phone, role in zip(phones, ("caller", "callee"), strict=True)
    )
    for source, destination in ((caller, callee), (callee, caller)):
        destination.write_stdin(f"{source.wait_for_event('description')['text']}\n".encode())
    for process in (caller, callee):
        process.wait_for_event("connected")
    return Call(caller, *_start_probes(phones))


SYSTEMS: dict[str, StartCall] = {
    "roamlink": start_roamlink_call,
    "webrtc-default": start_data_channel_call,
    "webrtc-tuned": start_tuned_ice_call,
    "mptcp-tuned": start_mptcp_call,
}
