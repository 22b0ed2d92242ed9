"""The state directories of a machine's devices, and their replacement by old and empty ones."""

import os
import shutil
from pathlib import Path


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _get_staging_path(directory: Path) -> Path:
    return directory.with_suffix(".new")


def replace_directory(source: Path, destination: Path) -> None:
    """Copy `source` durably. After a power loss, `complete_replacement` finishes the copy."""
    staging, discarded = _get_staging_path(destination), destination.with_suffix(".discarded")
    for leftover in (staging, discarded):
        shutil.rmtree(leftover, ignore_errors=True)
    shutil.copytree(source, staging, ignore=shutil.ignore_patterns("*.sock"))
    for path in [*staging.rglob("*"), staging]:
        sync_path(path)
    if destination.exists():
        destination.rename(discarded)
    complete_replacement(destination)


def complete_replacement(destination: Path) -> None:
    if not destination.exists() and _get_staging_path(destination).exists():
        _get_staging_path(destination).rename(destination)
        sync_path(destination.parent)


class Disk:
    """The state directory of one device. `empty_directory` is what the fleet gave it."""

    def __init__(self, state_directory: Path, empty_directory: Path) -> None:
        self.state_directory = state_directory
        self._empty_directory = empty_directory
        self._backup_directory = state_directory.with_name(f"{state_directory.name}-backup")
        for directory in (state_directory, self._backup_directory):
            complete_replacement(directory)
            if not directory.exists():
                replace_directory(empty_directory, directory)

    def take_backup(self) -> None:
        replace_directory(self.state_directory, self._backup_directory)

    def restore_backup(self) -> None:
        replace_directory(self._backup_directory, self.state_directory)

    def erase_state(self) -> None:
        replace_directory(self._empty_directory, self.state_directory)
