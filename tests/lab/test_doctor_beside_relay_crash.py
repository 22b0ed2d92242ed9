"""`doctor` tells the loss of a link from the failure of a relay."""

import time

from lab import wait_until


def test_doctor_counts_no_relay_crash_as_loss_of_the_link(lab, fleet):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    time.sleep(2)
    candidates = alice.run_command("status")["links"][0]["candidates"]
    relay = next(entry["address"] for entry in candidates if entry["kind"] == "relay")
    (server,) = (each for each in fleet.servers if relay.startswith(f"{each.wired.ipv4}:"))
    doctor = alice.start_command("doctor")
    wait_until(
        lambda: alice.run_command("status")["links"][0]["returned_probe_count"] > 10, "the probes"
    )
    server.process.kill()
    assert doctor.wait_for_event("link", timeout_s=60)["loss_ratio"] <= 0.05
