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


@pytest.mark.parametrize(
    ("stream_count", "is_group"),
    [
        (1, False),
        (2, False),
        (2, True),
        pytest.param(1, True, marks=pytest.mark.xfail(reason="clients11-6")),
    ],
)
def test_call_does_not_wait_for_one_with_a_longer_deadline(
    loopback_pool, alice, bob, stream_count, is_group
):
    option = loopback_pool.create_bridge().option.replace("--udp-bridge", "--rtp-bridge")
    up = bob.start_up(option, f"--rtp-streams={stream_count}")
    with roamlink.Endpoint(alice.state_directory) as endpoint:
        open_call = endpoint.open_group_call if is_group else endpoint.open_call
        call = open_call(["bob"] if is_group else "bob", deadline_s=2)
        up.wait_for_event("rtp_stream")

        def is_heard():
            call.send_frame(b"\xf8\xff\xfe")
            return call.get_stats().peer_on_time_frame_count

        wait_until(is_heard, "a frame at bob")
        call.close()
        endpoint.open_call("bob")
        wait_until(lambda: len(up.get_events("rtp_stream")) == 2, "the second call's stream")
        up.wait_for_event("call_closed")
    names = [event["event"] for event in up.events]
    assert names[: names.index("call_closed")].count("rtp_stream") == 2


@pytest.mark.parametrize("last_deadline_s", [1, 2])
def test_call_is_answered_after_one_that_shared_the_stream(
    loopback_pool, alice, bob, last_deadline_s
):
    """The first call is still ending at the third; if it has closed, the stream is free."""
    option = loopback_pool.create_bridge().option.replace("--udp-bridge", "--rtp-bridge")
    up = bob.start_up(option, "--rtp-streams=1")
    with roamlink.Endpoint(alice.state_directory) as endpoint:

        def open_answered_call(deadline_s):
            stream_count = len(up.get_events("rtp_stream"))
            call = endpoint.open_call("bob", deadline_s=deadline_s)
            wait_until(
                lambda: up.get_events("warning") or up.get_events("rtp_stream")[stream_count:],
                "the answer to the call",
            )
            assert up.get_events("warning") == []
            return call, up.get_events("rtp_stream")[-1]["call"]

        first_call, _ = open_answered_call(2)

        def is_heard():
            first_call.send_frame(b"\xf8\xff\xfe")
            return first_call.get_stats().peer_on_time_frame_count

        wait_until(is_heard, "a frame at bob")
        first_call.close()
        second_call, second_id = open_answered_call(0.15)
        second_call.close()
        wait_until(
            lambda: any(event["call"] == second_id for event in up.get_events("call_closed")),
            "the end of the second call",
        )
        open_answered_call(last_deadline_s)
