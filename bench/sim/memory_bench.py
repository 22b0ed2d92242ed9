"""The heap of the simulated Endpoints after 15, 30 and 60 minutes of churn.

Each run continues without new sessions until the short ones and their idle connections have ended.
The same long calls remain in every run, so any difference is growth.
"""

from concurrent.futures import ThreadPoolExecutor

from bench.sim.simulator_runs import run_simulator

CHURN_DURATIONS_S = (900, 1800, 3600)
DRAIN_DURATION_S = 240
SECONDS_PER_FILE = 30


def measure_churn(churn_s: int, has_files: bool) -> str:
    end_s = churn_s + DRAIN_DURATION_S
    overrides = [
        f"duration_s={end_s}",
        f"measurement={{steady_start_s={end_s - 30}, fault_s={end_s - 20}}}",
        f"calls.short.count={churn_s}",
        f"calls.short.start_s=[5, {churn_s}]",
        f"transfers.dispatcher.enabled={str(has_files).lower()}",
        f"transfers.dispatcher.count={churn_s // SECONDS_PER_FILE}",
        f"transfers.dispatcher.start_s=[5, {churn_s}]",
    ]
    summary = run_simulator("churn", "--threads=1", *(f"--set={each}" for each in overrides))
    return (
        f"{churn_s // 60} min, {summary['counts'].get('transfers', 0)} files:"
        f" {summary['memory_bytes_per_phone'] / 1000:.1f} KB per phone,"
        f" {summary['counts']['connections_at_end']} connections,"
        f" violations: {summary['violations_by_check']}"
    )


def main() -> None:
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(measure_churn, churn_s, has_files)
            for has_files in (False, True)
            for churn_s in CHURN_DURATIONS_S
        ]
        for future in futures:
            print(future.result())


if __name__ == "__main__":
    main()
