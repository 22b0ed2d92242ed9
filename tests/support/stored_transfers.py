"""Reads the transfer database of a device, which may be running."""

import contextlib
import shutil
import sqlite3
import tempfile
from pathlib import Path


def list_stored_names(device):
    """Returns the names of the stored transfers, from a copy of the database."""
    with tempfile.TemporaryDirectory() as directory:
        for name in ("transfers.db-wal", "transfers.db"):
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(device.state_directory / "transfers" / name, directory)
        path = Path(directory) / "transfers.db"
        if not path.exists():
            return []
        with contextlib.closing(sqlite3.connect(path)) as database:
            return sorted(
                name.decode() for (name,) in database.execute("SELECT name FROM transfers")
            )
