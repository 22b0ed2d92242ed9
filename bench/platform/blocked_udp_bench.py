"""How soon a phone gets through a network that blocks UDP, and back, in the lab."""

import statistics
import tempfile
import time
from pathlib import Path

from lab import Call, Fleet, Lab, Nat, wait_until

RUN_COUNT = 5
TLS_PORT = 443
OBSERVATION_S = 3


def measure_gap_ms(call: Call, start_time: float) -> int:
    time.sleep(OBSERVATION_S)
    return max(stream.get_report(start_time).gap_ms for stream in call.streams)


def measure_run(lab: Lab, *, admits_only_tls: bool) -> dict[str, float]:
    """Return durations in milliseconds by their description."""
    fleet = Fleet(lab, tls_port=TLS_PORT)
    fleet.start_servers()
    bob = fleet.add_phone("bob", lte=lab.add_lte(Nat.SYMMETRIC))
    network = lab.add_wifi()
    if admits_only_tls:
        network.router.run_script(
            f"nft insert rule inet router forward iifname lan tcp dport != {TLS_PORT} drop"
        )
    alice = fleet.add_phone("alice", wifi=network, start=False)
    alice.wifi.block_udp()
    alice.start()
    ready, registered = (alice.process.wait_for_event(name) for name in ("ready", "registered"))
    call = alice.start_call(bob)
    call.wait_for_audio()

    unblock_time = alice.wifi.unblock_udp()
    wait_until(lambda: len(alice.run_command("status")["links"]) == 1, "the TCP link to end")
    return {
        "First start to registered": 1000 * (registered["lab_time"] - ready["lab_time"]),
        "UDP unblocked to TCP closed": 1000 * (time.monotonic() - unblock_time),
        "Audio gap on return to UDP": measure_gap_ms(call, unblock_time),
        "Audio gap when UDP is blocked": measure_gap_ms(call, alice.wifi.block_udp()),
    }


def main() -> None:
    print("| Firewall admits | Time | Median (ms) | Maximum (ms) |\n|---|---|---|---|")
    for transport in ("TCP", "TLS"):
        runs = []
        for seed in range(RUN_COUNT):
            with tempfile.TemporaryDirectory() as directory, Lab(Path(directory), seed=seed) as lab:
                runs.append(measure_run(lab, admits_only_tls=transport == "TLS"))
        for name in runs[0]:
            values = [run[name] for run in runs]
            print(f"| {transport} | {name} | {statistics.median(values):.0f} | {max(values):.0f} |")


if __name__ == "__main__":
    main()
