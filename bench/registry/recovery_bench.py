"""Memory per record and the time to recover an empty disk, with 400,000 records on each server."""

import re
import shutil
import time

from bench.registry.load_runs import RUN_COUNT, create_pool, run_load
from lab.loopback import LoopbackPool
from lab.process import wait_until
from lab.sandbox import find_program

DEVICE_COUNT = 400_000


def recover_server(pool: LoopbackPool, index: int, has_empty_disk: bool) -> float:
    """Kills and restarts a server, and returns the seconds until it has every record and votes."""
    directory = pool.fleet_directory / "servers" / f"server{index}"
    pool.servers[index].kill()
    if has_empty_disk:
        shutil.rmtree(directory / "data")
    start_time = time.monotonic()
    server = pool.start_process(find_program("roamlink-server"), "--state-dir", directory)
    pool.servers[index] = server
    pattern = re.compile(r"recovery_completed record_count=(\d+)")
    match = wait_until(lambda: pattern.search(server.read_stderr()), "the recovery", 60)
    if int(match[1]) != DEVICE_COUNT:
        raise RuntimeError(f"recovered {match[1]} records, expected {DEVICE_COUNT}")
    return time.monotonic() - start_time


def main() -> None:
    with create_pool() as pool:
        pool.start_servers()
        overrides = [
            f"populations.phone.count={DEVICE_COUNT}",
            "populations.phone.start_s=[0, 30]",
            "duration_s=31",
            "registry_load.updates_per_phone_per_s=0",
        ]
        summary = run_load("registry_overload", overrides, f"--fleet-dir={pool.fleet_directory}")
        print(f"registered {summary['start_registration_ms']['count']} devices", flush=True)
        resident_size = pool.servers[0].get_system_process().memory_info().rss
        print(f"resident memory per record: {resident_size / DEVICE_COUNT:.0f} bytes")
        for index in range(RUN_COUNT):
            empty_s, kept_s = (recover_server(pool, index, is_empty) for is_empty in (True, False))
            print(f"recovery: empty disk {empty_s:.1f} s, kept disk {kept_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
