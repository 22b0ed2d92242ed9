"""Times the enrollment of 40,000 phones from a roster, in a pool of 30 servers."""

import subprocess
import tempfile
import time
from pathlib import Path

from bench.run import BUILD_DIRECTORY

DEVICE_COUNT = 40_000
SERVER_COUNT = 30


def run_fleet_command(directory: Path, subcommand: str, *arguments: str) -> float:
    """Returns the wall time in seconds."""
    command = [str(BUILD_DIRECTORY / "bin/roamlink"), "fleet", subcommand, "--fleet-dir", "fleet"]
    start_time = time.monotonic()
    subprocess.run([*command, *arguments], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        rows = (f"phone-{index};Crew {index // 7}\r\n" for index in range(DEVICE_COUNT))
        (directory / "roster.csv").write_text("Name;Crew\r\n" + "".join(rows), "utf-8-sig")
        servers = (f"--server=s{index}=127.0.0.{index + 1}:7400" for index in range(SERVER_COUNT))
        run_fleet_command(directory, "init", *servers)
        for arguments in (
            ["enroll", "--no-publish", "--roster", "roster.csv"],
            ["enroll", "--no-publish", "one-more"],
            ["enroll", "--replace", "--no-publish", "phone-1"],
        ):
            print(f"{run_fleet_command(directory, *arguments):6.2f} s  fleet {' '.join(arguments)}")


if __name__ == "__main__":
    main()
