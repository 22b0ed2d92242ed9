"""Registration latency in the storm, with one server killed or paused midway."""

import os

from bench.registry.load_runs import RUN_COUNT, format_latency, run_load

MIN_LARGE_POOL_CORE_COUNT = 24


def main() -> None:
    sizes = [(1, 3)]
    if len(os.sched_getaffinity(0)) >= MIN_LARGE_POOL_CORE_COUNT:
        sizes.append((10, 30))
    print("latencies are p50 / p99 / max in ms")
    for scale, server_count in sizes:
        for run in range(RUN_COUNT):
            for fault in ("server_crash", "server_pause"):
                overrides = [f"pool.server_count={server_count}", f"faults.server.type={fault}"]
                summary = run_load("registry_storm", overrides, f"--scale={scale}", f"--seed={run}")
                counts = summary["counts"]
                print(
                    f"{counts['devices']} phones, {server_count} servers, {fault}:"
                    f" registration {format_latency(summary['registration_ms'])},"
                    f" visibility {format_latency(summary['visibility_ms'])},"
                    f" unacknowledged {counts['unacknowledged_changes']},"
                    f" unaudited {counts['unaudited_devices']},"
                    f" generator lag {summary['generator_lag_ms']:.0f}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
