"""Server CPU per durable update in the storm, beside etcd and Redis, in alternating runs."""

from bench.registry.load_runs import NO_SERVER_FAULT, RUN_COUNT, UPDATES_ONLY, run_load
from bench.registry.reference_stores import ETCD_TUNING, measure_etcd, measure_redis


def main() -> None:
    for run in range(RUN_COUNT):
        overrides = [*UPDATES_ONLY, NO_SERVER_FAULT]
        summary = run_load("registry_storm", overrides, "--threads=4", f"--seed={run}")
        own_cpu_us = summary["server_cpu_us_per_update"]
        print(f"run {run}: roamlink     {own_cpu_us:6.1f} us per update", flush=True)
        for name, (cpu_us, duration_s) in (
            ("etcd", measure_etcd([])),
            ("etcd, tuned", measure_etcd(ETCD_TUNING)),
            ("Redis", measure_redis()),
        ):
            print(
                f"run {run}: {name:12} {cpu_us:6.1f} us per update, done in {duration_s:.1f} s;"
                f" roamlink takes {own_cpu_us / cpu_us:.3f} of that",
                flush=True,
            )


if __name__ == "__main__":
    main()
