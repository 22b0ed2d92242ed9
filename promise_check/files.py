"""Files whose content names them, so that a receiver's disk can be checked without the source."""

import contextlib
import hashlib
import os
from pathlib import Path

NAME_SIZE = 16
"""Every name has this length, and is the start of the file's content."""
PARTIAL_FILE_PATTERN = ".roamlink-*"
COMPLETE_FILE_PATTERN = "file*"
BLOCK_SIZE = 4096


def format_name(machine_index: int, file_index: int) -> str:
    return f"file{machine_index:03}-{file_index:08}"


def create_content(name: bytes, size_bytes: int) -> bytes:
    """A shorter content of the same name is a prefix of a longer one."""
    return (name + hashlib.shake_128(name).digest(size_bytes))[:size_bytes]


def hash_complete_files(receive_directory: Path) -> list[tuple[str, str]]:
    """Return the source's name and the content's hash of each file, second copies included."""
    return [
        (path.name[:NAME_SIZE], hashlib.sha256(path.read_bytes()).hexdigest())
        for path in receive_directory.glob(COMPLETE_FILE_PATTERN)
    ]


class DiskScanner:
    def __init__(self, receive_directory: Path) -> None:
        self._directory = receive_directory
        self._reported_paths: set[Path] = set()

    def measure_partial_files(self) -> dict[str, int]:
        """Return the length of the longest correct prefix of each source."""
        intact_bytes: dict[str, int] = {}
        for path in self._directory.glob(PARTIAL_FILE_PATTERN):
            with contextlib.suppress(FileNotFoundError):
                content = path.read_bytes()
                size = _get_prefix_size(content, create_content(content[:NAME_SIZE], len(content)))
                name = content[:NAME_SIZE].decode(errors="replace")
                intact_bytes[name] = max(intact_bytes.get(name, 0), size)
        return intact_bytes

    def find_new_complete_files(self) -> list[str]:
        paths = set(self._directory.glob(COMPLETE_FILE_PATTERN)) - self._reported_paths
        self._reported_paths |= paths
        return [path.name[:NAME_SIZE] for path in paths]


def _get_prefix_size(first: bytes, second: bytes) -> int:
    """Compare by blocks first: a loop over each byte would starve the recorder's threads."""
    for offset in range(0, len(second), BLOCK_SIZE):
        blocks = [data[offset : offset + BLOCK_SIZE] for data in (first, second)]
        if blocks[0] != blocks[1]:
            return offset + len(os.path.commonprefix(blocks))
    return len(second)
