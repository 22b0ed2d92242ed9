"""Real file systems on loop devices, which can lose power."""

import contextlib
import fcntl
import os
import struct
import subprocess
from pathlib import Path

import pytest

from lab import wait_until

DISK_SIZE = 1 << 30
# From <linux/ext4.h>: stops the file system without writing its journal or its dirty pages.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
MOUNT_TYPES = {"ext4": "ext4", "exfat": "exfat-fuse"}

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
requires_loop_devices = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK),
    reason="loop devices need root",
)


@contextlib.contextmanager
def mount_file_system(mount_point, *arguments):
    """Run `mount ARGUMENTS MOUNT_POINT`, and unmount at the end of the context."""
    mount_point.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", *map(str, arguments), mount_point], check=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)


class LoopDisk:
    """A file system at `path`, mounted in a private namespace that ends with this process."""

    def __init__(self, image_path, file_system):
        self._image_path = image_path
        self._mount_point = image_path.with_suffix("")
        self._mount_point.mkdir()
        self._mount_type = MOUNT_TYPES[file_system]
        with image_path.open("wb") as image:
            image.truncate(DISK_SIZE)
        subprocess.run([f"mkfs.{file_system}", image_path], check=True, capture_output=True)
        self._holder = subprocess.Popen(["unshare", "--mount", "cat"], stdin=subprocess.PIPE)
        name_path = Path(f"/proc/{self._holder.pid}/comm")
        wait_until(lambda: name_path.read_text() == "cat\n", "the mount namespace")
        self.path = Path(f"/proc/{self._holder.pid}/root{self._mount_point}")
        self._mount_image()

    def lose_power(self):
        """Drops all that is not synced. Precondition: no process has a file open."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self._run_command("umount", self._mount_point)
        self._mount_image()

    def sync_all(self):
        subprocess.run(["sync", "--file-system", self.path], check=True)

    def close(self):
        self._run_command("umount", "--lazy", self._mount_point)
        self._holder.communicate()
        self._image_path.unlink()

    def _mount_image(self):
        self._run_command(
            "mount", "-t", self._mount_type, "-o", "loop", self._image_path, self._mount_point
        )

    def _run_command(self, *arguments):
        namespace_option = f"--mount=/proc/{self._holder.pid}/ns/mnt"
        subprocess.run(["nsenter", namespace_option, *arguments], check=True, capture_output=True)
