"""An application that ends a call with `up --rtp-bridge` and calls again at once."""

import pytest
import roamlink

from lab.process import wait_until


@pytest.mark.parametrize("is_group", [False, True])
def test_call_takes_the_stream_of_the_call_that_it_overtakes(loopback_pool, alice, bob, is_group):
    option = loopback_pool.create_bridge().option.replace("--udp-bridge", "--rtp-bridge")
    up = bob.start_up(option, "--rtp-streams=1")
    with roamlink.Endpoint(alice.state_directory) as endpoint:
        open_call = endpoint.open_group_call if is_group else endpoint.open_call
        call = open_call(["bob"] if is_group else "bob", deadline_s=1)
        up.wait_for_event("rtp_stream")

        def is_heard():
            call.send_frame(b"\xf8\xff\xfe")
            return call.get_stats().peer_on_time_frame_count

        wait_until(is_heard, "a frame at bob")
        call.close()
        endpoint.open_call("bob")
        wait_until(lambda: len(up.get_events("rtp_stream")) == 2, "the second call's stream")
    assert up.get_events("warning") == []
