"""Results of `lookup`, `doctor` and `fleet enroll` that mislead an operator."""

import shutil
import time

import pytest

from lab import wait_until


@pytest.mark.xfail(reason="ops7-4a", strict=False)
def test_running_phone_has_a_record_after_all_disks_were_erased(loopback_pool, alice, bob):
    bob.start_up()
    time.sleep(3)  # Its relay bindings update the record.
    while loopback_pool.servers:
        loopback_pool.servers.pop().kill()
    for path in list(loopback_pool.fleet_directory.glob("servers/*/data")):
        shutil.rmtree(path)
    loopback_pool.start_servers()
    time.sleep(30)
    assert alice.start_command("lookup", "bob").wait_for_exit(60) == 0


@pytest.mark.xfail(reason="ops7-4b", strict=False)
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


@pytest.mark.xfail(reason="ops4-10")
def test_header_that_is_joined_to_a_name_is_not_enrolled(stopped_pool, tmp_path, build_directory):
    path = tmp_path / "roster.csv"
    path.write_text("Name\nnorth-1\nnorth-2Name\nsouth-1")
    directory = stopped_pool.fleet_directory
    options = ("--no-publish", f"--fleet-dir={directory}", f"--roster={path}")
    program = build_directory / "bin/roamlink"
    stopped_pool.start_process(program, "fleet", "enroll", *options).wait_for_exit()
    assert not (directory / "devices/north-2Name").exists()
