"""A stall of the device's own process is treated as a path failure if the peer was talking.

Both phones talk over one clean link each. Alice's process is paused for 3 s.

Expected: after the pause, alice keeps her target bitrate, as she does if bob is silent.
"""

import time

import pytest
from calls_support import add_agent, connect_call, summarize_stream

pytestmark = pytest.mark.xfail(reason="calls-25")

MIN_BITRATE, MAX_BITRATE = 8_000, 32_000


def check_bitrate_after_stalls(lab, fleet, is_peer_talking):
    alice, bob = (add_agent(fleet, name, lte=lab.add_lte()) for name in ("alice", "bob"))
    alice_call, bob_call = connect_call(
        alice, bob, min_bitrate=MIN_BITRATE, max_bitrate=MAX_BITRATE
    )
    if is_peer_talking:
        bob.run_command("start_talking", call=bob_call, size=0)
    mean_bitrates = []
    for _ in range(4):
        alice.run_command("start_talking", call=alice_call, size=0)
        time.sleep(8)
        alice.run_command("stop_talking", call=alice_call)
        alice.process.pause()
        time.sleep(3)
        alice.process.resume()
        start_time = time.monotonic()
        alice.run_command("start_talking", call=alice_call, size=0, frame_count=100)
        time.sleep(2.5)
        mean_bitrates.append(
            summarize_stream(alice, alice_call, bob, bob_call, start_time)["mean_bitrate"]
        )
    assert min(mean_bitrates) >= 0.75 * MAX_BITRATE, mean_bitrates


def test_own_stall_does_not_restart_the_bitrate(lab, fleet):
    check_bitrate_after_stalls(lab, fleet, is_peer_talking=True)
