"""Networks that pass or drop DSCP EF."""

import re
import time

import pytest
from call_checks import assert_call_continues, print_gaps, wait_for_direct_path

from lab import Nat, wait_until

MARKED_VOICE = "ip dscp ef udp length > 60"


def count_packets(network):
    rules = network.router.run_script("nft list chain inet router forward")
    return int(re.search(r"counter packets (\d+)", rules)[1])


def insert_rule(network, rule):
    network.router.run_script(f"nft 'insert rule inet router forward {rule}'")


def start_call(fleet, network, nat):
    alice = fleet.add_phone("alice", wifi=network)
    call = alice.start_call(fleet.add_phone("bob", wifi=fleet.lab.add_wifi(nat)))
    if nat is Nat.PORT_PRESERVING:
        wait_for_direct_path(call)
    return call


@pytest.mark.parametrize("direction", ["iifname lan", "oifname lan"])
def test_no_voice_is_marked_towards_a_filter(lab, fleet, direction):
    wifi = lab.add_wifi()
    insert_rule(wifi, f"{direction} ip dscp ef drop")
    insert_rule(wifi, f"{direction} {MARKED_VOICE} counter")
    assert_call_continues(start_call(fleet, wifi, Nat.PORT_PRESERVING))
    assert count_packets(wifi) == 0


@pytest.mark.parametrize("nat", [Nat.PORT_PRESERVING, Nat.SYMMETRIC])
def test_voice_is_marked_until_a_filter_appears(lab, fleet, nat):
    wifi = lab.add_wifi()
    insert_rule(wifi, f"iifname lan {MARKED_VOICE} counter")
    call = start_call(fleet, wifi, nat)
    wait_until(lambda: count_packets(wifi) > 50, "marked voice")
    fault_time = time.monotonic()
    insert_rule(wifi, "ip dscp ef drop")
    insert_rule(wifi, f"iifname lan {MARKED_VOICE} counter")

    def is_voice_unmarked():
        count = count_packets(wifi)
        call.wait_for_audio()
        time.sleep(1)
        return count_packets(wifi) == count

    wait_until(is_voice_unmarked, "the end of marking")
    assert_call_continues(call)
    print_gaps(call, fault_time)
