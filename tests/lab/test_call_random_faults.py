"""Seeded random faults under calls and a transfer. ROAMLINK_LAB_SEED_COUNT runs more seeds."""

import filecmp
import os
import random
import time
from dataclasses import replace

import pytest
from call_checks import assert_call_continues

from lab import LOSSY_LTE, LOSSY_WIFI, Direction, Nat

SEED_COUNT = int(os.environ.get("ROAMLINK_LAB_SEED_COUNT", "2"))
FAULT_DURATION_S = 20
"""Shorter than the hold, so every call must continue."""


def add_network(lab, generator, link_name):
    add, profile = (lab.add_wifi, LOSSY_WIFI) if link_name == "wlan0" else (lab.add_lte, LOSSY_LTE)
    return add(generator.choice(list(Nat)), profile, ipv6=generator.random() < 0.5)


def apply_random_fault(fleet, phones, generator):
    phone = generator.choice(phones)
    link = generator.choice([phone.wifi, phone.lte])
    server = generator.choice(fleet.servers)
    directions = generator.choice([Direction.UPLINK, Direction.DOWNLINK, Direction.BOTH])
    delay_ms, flag = generator.choice([5, 40, 150, 600]), generator.random() < 0.5

    def rebind_nat():
        if link.network.router.nat is not Nat.NONE:
            link.network.rebind_nat(change_address=flag)

    def pause_phone():
        phone.process.pause()
        time.sleep(delay_ms / 500)
        phone.process.resume()

    faults = {
        "fail": lambda: link.fail(directions),
        "fail_mesh": lambda: phone.mesh.fail(directions),
        "restore": link.restore,
        "restore_mesh": phone.mesh.restore,
        "set_down": link.set_down,
        "set_up": link.set_up,
        "attach": lambda: link.attach(add_network(fleet.lab, generator, link.name)),
        "delay": lambda: link.set_profile(replace(LOSSY_LTE, delay_ms=delay_ms), directions),
        "rebind_nat": rebind_nat,
        "pause_phone": pause_phone,
        "toggle_server": server.process.kill if server.process.is_running else server.start,
    }
    name = generator.choice(list(faults))
    print(f"{time.monotonic():.2f} {name}: {phone.name} {link.name} {server.name} {directions}")
    faults[name]()


@pytest.mark.parametrize("seed", range(1, SEED_COUNT + 1))
def test_calls_and_transfer_survive_random_faults(lab, fleet, tmp_path, seed):
    generator = random.Random(seed)
    mesh = lab.add_mesh()
    phones = alice, bob, carol = [
        fleet.add_phone(
            name,
            wifi=add_network(lab, generator, "wlan0"),
            lte=add_network(lab, generator, "lte0"),
            mesh=mesh,
        )
        for name in ("alice", "bob", "carol")
    ]
    calls = [alice.start_call(bob), bob.start_call(carol)]
    source_path = tmp_path / "survey.bin"
    source_path.write_bytes(generator.randbytes(15_000_000))
    transfer = alice.start_transfer(bob, source_path)
    end_time = time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < end_time:
        apply_random_fault(fleet, phones, generator)
        if generator.random() < 0.2:
            probe = generator.choice(generator.choice(calls).streams).sender
            generator.choice([probe.start_talking, probe.stop_talking])()
        time.sleep(generator.uniform(0, 0.8))

    # Only one uplink of each phone works at the end, so no other path can hide a stuck one.
    mesh.fail()
    for server in fleet.servers:
        if not server.process.is_running:
            server.start()
    for phone in phones:
        survivor, other = generator.sample([phone.wifi, phone.lte], 2)
        other.fail()
        survivor.set_profile(survivor.network.profile)
        survivor.restore()
        survivor.set_up()
    for call in calls:
        call.start_talking()
        assert_call_continues(call)
    transfer.wait_for_success(timeout_s=120)
    assert filecmp.cmp(source_path, bob.receive_directory / "survey.bin", shallow=False)
