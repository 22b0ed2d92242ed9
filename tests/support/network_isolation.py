"""Runs all tests in a network namespace that has only loopback.

An Endpoint sends beacons and port mapping requests on every interface that it finds.
"""

import ctypes
import fcntl
import os
import socket
import struct
from pathlib import Path

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS = 0x8914
IFF_UP = 1


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        return  # An xdist worker inherits the controller's namespace.
    user_id, group_id = os.geteuid(), os.getegid()
    flags = CLONE_NEWNET if user_id == 0 else CLONE_NEWNET | CLONE_NEWUSER
    if ctypes.CDLL(None, use_errno=True).unshare(flags) != 0:
        raise OSError(ctypes.get_errno(), "the tests need root or user namespaces")
    if user_id != 0:
        Path("/proc/self/uid_map").write_text(f"{user_id} {user_id} 1")
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/gid_map").write_text(f"{group_id} {group_id} 1")
    # `ip` would lose the capabilities of the user namespace at its exec.
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
