"""The library as a phone's application builds and uses it."""

import random
import re
import subprocess
import sys
from pathlib import Path

import pytest

from lab import Fleet, Lab, wait_until
from lab.loopback import BINDING_ENVIRONMENT

TEST_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = TEST_DIRECTORY.parents[1]
PHONE_BUILD_DIRECTORY = SOURCE_DIRECTORY / "build-phone"
PHONE_LIBRARY = PHONE_BUILD_DIRECTORY / "lib/libroamlink_c.so"
NETWORK_MARK = 101
COMPILER_SYMBOLS = {"__errno_location", "bcmp"}
"""Only a compiler for glibc emits these, for errno and memcmp."""


def start_python(phone, library, *arguments):
    environment = BINDING_ENVIRONMENT | {
        "ROAMLINK_LIBRARY": library,
        "ROAMLINK_STATE_DIR": phone.state_directory,
    }
    assignments = [f"{name}={value}" for name, value in environment.items()]
    directory = phone.state_directory
    return phone.start_process("env", "-C", directory, *assignments, sys.executable, *arguments)


def route_only_marked_sockets(phone):
    """As on Android, where each network has a routing table that a socket's mark selects."""
    route = phone.run_script("ip -4 route show default").strip()
    phone.run_script(
        f"ip route add {route} table {NETWORK_MARK}; ip route del default;"
        f"ip rule add fwmark {NETWORK_MARK} table {NETWORK_MARK}"
    )


@pytest.mark.parametrize("is_udp_blocked", [False, True])
@pytest.mark.parametrize(
    "library",
    [
        pytest.param(BINDING_ENVIRONMENT["ROAMLINK_LIBRARY"], id="default"),
        pytest.param(PHONE_LIBRARY, id="phone", marks=pytest.mark.phone_build),
    ],
)
def test_call_and_file_take_the_network_of_bind_socket(tmp_path, library, is_udp_blocked):
    photo = tmp_path / "photo.bin"
    photo.write_bytes(random.Random(1).randbytes(100_000))
    with Lab(tmp_path / "lab") as lab:
        fleet = Fleet(lab)
        fleet.start_servers()
        bob = fleet.add_phone("bob", wired=lab.internet, start=False)
        echo_device = SOURCE_DIRECTORY / "examples/echo_device.py"
        echo = start_python(bob, BINDING_ENVIRONMENT["ROAMLINK_LIBRARY"], echo_device)
        wait_until(lambda: "registered" in echo.stdout_path.read_text(), "bob's registration")
        alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
        route_only_marked_sockets(alice)
        if is_udp_blocked:
            alice.wifi.block_udp()

        arguments = [alice.state_directory, alice.wifi.ipv4, NETWORK_MARK, photo]
        client = start_python(alice, library, TEST_DIRECTORY / "android_client.py", *arguments)

        sockets = client.wait_for_event("completed", timeout_s=60)["sockets"]
        assert "wifi SOCK_DGRAM" in sockets
        assert "wifi SOCK_STREAM" in sockets or not is_udp_blocked
        assert (bob.state_directory / "photo.bin").read_bytes() == photo.read_bytes()
        assert alice.get_peer_status(bob)["state"] == "connected"


def list_libraries():
    libraries = sorted(PHONE_LIBRARY.parent.glob("*.so"))
    assert PHONE_LIBRARY in libraries
    return libraries


@pytest.mark.phone_build
def test_libraries_call_only_functions_of_bionic():
    lines = (TEST_DIRECTORY / "bionic_symbols.txt").read_text().splitlines()
    command = ["nm", "--dynamic", "--undefined-only", "--format=just-symbols", *list_libraries()]
    symbols = set(re.findall(r"(\w+)@GLIBC_", subprocess.check_output(command, text=True)))
    assert "socket" in symbols
    assert symbols - COMPILER_SYMBOLS - set(lines) == set()


@pytest.mark.phone_build
def test_build_finds_no_dependency_of_the_programs():
    cache = (PHONE_BUILD_DIRECTORY / "CMakeCache.txt").read_text()
    headers = subprocess.check_output(["objdump", "-p", *list_libraries()], text=True)
    assert "libsodium" in cache
    assert "libc++.so" in headers
    pattern = "libbpf|libxdp|alsa|sndfile|CLI11|spdlog|prometheus|httplib|mnl|upnp|natpmp|GTest"
    assert re.findall(pattern, cache + headers) == []
