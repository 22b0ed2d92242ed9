"""The heap of the simulated Endpoints after 15, 30 and 60 minutes of churn."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from bench.sim.simulator_runs import run_simulator

DURATIONS_S = (900, 1800, 3600)


def run_churn(duration_s: int) -> dict[str, Any]:
    window = f"measurement={{steady_start_s={duration_s - 30}, fault_s={duration_s - 20}}}"
    return run_simulator(
        "churn", "--threads=1", f"--set=duration_s={duration_s}", f"--set={window}"
    )


def main() -> None:
    with ThreadPoolExecutor() as executor:
        for duration_s, summary in zip(
            DURATIONS_S, executor.map(run_churn, DURATIONS_S), strict=True
        ):
            kilobytes = summary["memory_bytes_per_phone"] / 1000
            print(
                f"{duration_s // 60} min: {kilobytes:.1f} KB per phone,"
                f" {summary['counts']['connections_at_end']} connections with a session,"
                f" violations: {summary['violations_by_check']}"
            )


if __name__ == "__main__":
    main()
