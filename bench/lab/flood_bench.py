"""A relayed call, address updates and a new phone's call while all three servers are flooded."""

import math
import tempfile
from pathlib import Path

from lab import Fleet, Lab
from lab.flood import run_flood

RATES = (1, 100_000, 400_000, math.inf)
UPDATE_COUNT = 20


def main() -> None:
    print("datagrams/s per server  gap ms  worst update ms  new phone's call ms  memory growth MB")
    for rate in RATES:
        with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as lab:
            fleet = Fleet(lab)
            fleet.start_servers()
            result = run_flood(fleet, rate, UPDATE_COUNT)
            gap_ms = max(
                stream.get_report(result.start_time).gap_ms for stream in result.call.streams
            )
        print(
            f"{result.datagrams_per_s:22,.0f} {gap_ms:7} {max(result.update_delays_s) * 1e3:16.0f} "
            f"{result.first_call_delay_s * 1e3:20.0f} {result.memory_growth_bytes / 1e6:17.1f}",
            flush=True,
        )


if __name__ == "__main__":
    main()
