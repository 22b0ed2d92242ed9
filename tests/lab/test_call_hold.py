"""A call is held through an outage of 30 s, and closes with a reason after a longer one."""

import filecmp
import random
import time

import pytest
from call_checks import add_pair, assert_call_continues, kill_servers, sleep_until
from network_checks import assert_call_and_files_continue, run_transfer

from lab import Nat, wait_until


def start_call(fleet):
    alice, bob = add_pair(fleet, lte_nat=Nat.SYMMETRIC)
    call = alice.start_call(bob)
    call.wait_for_audio()
    return alice, bob, call


def suspend_phone(phone, duration_s):
    """Stop the Endpoint and its radios for `duration_s`, and expire its NAT mappings."""
    links = phone.links.values()
    start_time = time.monotonic()
    phone.process.pause()
    for link in links:
        link.fail()
        link.network.rebind_nat()
    sleep_until(start_time + duration_s)
    for link in links:
        link.restore()
    phone.process.resume()


def print_reattach_times(call, restore_time):
    for stream in call.streams:
        frames = stream.get_report(restore_time).frames
        frame = next(frame for frame in frames if frame.is_on_time)
        reattach_ms = (frame.send_time - restore_time) * 1000 + frame.delay_ms
        print(f"{stream.name}: reattached in {reattach_ms:.0f} ms")


@pytest.mark.parametrize("is_talking", [True, False])
def test_call_continues_after_an_outage_of_30_s(lab, fleet, is_talking):
    alice, _, call = start_call(fleet)
    if not is_talking:
        call.stop_talking()
        time.sleep(3.9)  # The last evidence of a path is almost one check interval old.
    fault_time = lab.fail_links(alice.wifi, alice.lte)
    sleep_until(fault_time + 30)
    restore_time = alice.lte.restore()
    assert call.process.get_events("call_held")
    call.process.wait_for_event("call_resumed", since=fault_time + 30)
    call.start_talking()
    assert_call_and_files_continue(call)
    print_reattach_times(call, restore_time)


def test_call_closes_at_both_ends_in_an_outage_of_40_s(lab, fleet):
    alice, bob, call = start_call(fleet)
    fault_time = lab.fail_links(alice.wifi, alice.lte)
    sleep_until(fault_time + 40)
    for process in (call.process, bob.process):
        event = process.wait_for_event("call_closed")
        assert event["reason"] == "hold_expired"
        assert event["lab_time"] > fault_time + 30
    assert call.process.wait_for_exit() == 1
    lab.restore_links(alice.wifi, alice.lte)
    call.hang_up()
    alice.start_call(bob).wait_for_audio()


def test_neighbor_does_not_extend_the_hold_behind_a_failed_backhaul(lab, fleet):
    wifi = lab.add_wifi()
    alice, carol = (fleet.add_phone(name, wifi=wifi) for name in ("alice", "carol"))
    call = alice.start_call(fleet.add_phone("bob", lte=lab.add_lte()))
    call.wait_for_audio()
    fault_time = wifi.fail_backhaul()
    sleep_until(fault_time + 10)
    carol.start_call(alice).wait_for_audio()
    sleep_until(fault_time + 40)
    event = call.process.wait_for_event("call_closed")
    assert event["reason"] == "hold_expired"
    assert 30 < event["lab_time"] - fault_time < 45


@pytest.mark.parametrize("outage_s", [0, 25])
def test_both_ends_move_at_once(lab, fleet, outage_s):
    alice, bob, call = start_call(fleet)
    new_networks = [lab.add_lte(Nat.SYMMETRIC), lab.add_lte(Nat.SYMMETRIC)]
    with run_transfer(alice, bob):
        fault_time = lab.fail_links(alice.wifi, alice.lte, bob.wifi, bob.lte)
        sleep_until(fault_time + outage_s)
        alice.lte.attach(new_networks[0])
        restore_time = bob.lte.attach(new_networks[1])
        assert_call_continues(call)
    print_reattach_times(call, restore_time)


def test_relayed_call_continues_after_every_server_restarts(lab, fleet):
    alice, bob = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob")
    )
    call = alice.start_call(bob)
    call.wait_for_audio()
    kill_servers(fleet.servers)
    call.process.wait_for_event("call_held")
    fleet.start_servers()
    assert_call_continues(call)


def test_call_continues_after_a_suspend_of_10_s(fleet):
    alice, bob, call = start_call(fleet)
    with run_transfer(alice, bob):
        suspend_phone(alice, 10)
        restore_time = time.monotonic()
        assert_call_continues(call)
    print_reattach_times(call, restore_time)


def test_call_closes_and_transfer_resumes_after_a_suspend_of_120_s(fleet, tmp_path):
    alice, bob, call = start_call(fleet)
    source_path = tmp_path / "survey.bin"
    source_path.write_bytes(random.Random(1).randbytes(20_000_000))
    transfer = alice.start_transfer(bob, source_path)

    def get_acknowledged_bytes():
        return max((e["acknowledged_bytes"] for e in transfer.get_events("progress")), default=0)

    wait_until(lambda: get_acknowledged_bytes() > 8_000_000, "8 MB to be acknowledged", 60)
    suspend_phone(alice, 120)
    bob.wifi.start_capture()
    bob.lte.start_capture()
    assert call.process.wait_for_event("call_closed")["reason"] == "hold_expired"
    if transfer.wait_for_exit(timeout_s=90) != 0:
        alice.start_transfer(bob, source_path).wait_for_success(timeout_s=90)
    assert filecmp.cmp(source_path, bob.receive_directory / "survey.bin", shallow=False)
    packets = bob.wifi.read_capture() + bob.lte.read_capture()
    assert sum(packet.size_bytes for packet in packets if not packet.is_sent) < 18_000_000
    assert call.get_violations() == {}
