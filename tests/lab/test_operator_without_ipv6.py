"""`pool status` works for dual-stack servers on a machine that cannot create IPv6 sockets."""

import platform
import sys

import pytest

from lab.sandbox import find_program
from tests.lab.test_operator_link import start_dual_stack_servers

# Makes socket(AF_INET6) fail with EAFNOSUPPORT on x86-64, like `ipv6.disable=1` or systemd's
# `RestrictAddressFamilies=`, and then executes its arguments.
RUN_WITHOUT_IPV6 = r"""
import ctypes, errno, os, socket, struct, sys
program = b"".join(struct.pack("HBBI", *each) for each in [
    (0x20, 0, 0, 0), (0x15, 0, 3, 41), (0x20, 0, 0, 16), (0x15, 0, 1, socket.AF_INET6),
    (0x06, 0, 0, 0x50000 | errno.EAFNOSUPPORT), (0x06, 0, 0, 0x7FFF0000)])
buffer = ctypes.create_string_buffer(program)
libc = ctypes.CDLL(None)
assert libc.prctl(38, 1, 0, 0, 0) == 0
assert libc.prctl(22, 2, struct.pack("HP", 6, ctypes.addressof(buffer)), 0, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the filter is for x86-64")
def test_status_of_dual_stack_servers(lab):
    *_, operator, directory = start_dual_stack_servers(lab, "a")
    prefix = (sys.executable, "-c", RUN_WITHOUT_IPV6)
    command = (find_program("roamlink"), "pool", "status", "--fleet-dir", directory)
    process = operator.start_process(*prefix, *command)
    assert process.wait_for_exit(30) == 0, process.stderr_path.read_text()
