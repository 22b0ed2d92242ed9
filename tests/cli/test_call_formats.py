"""Calls between the built-in audio and a bridge or an application."""

import contextlib
import itertools
import random
import struct
import sys
import threading

import numpy as np
import pytest

from lab.process import wait_until
from tests.support.audio_signals import measure_tone_duration_s, read_samples, write_tone


def generate_rtp_packets():
    generator = random.Random(1)
    for index in itertools.count():
        yield struct.pack(">BBHII", 0x80, 97, index, 960 * index, 7) + generator.randbytes(60)


@contextlib.contextmanager
def send_rtp(bridge):
    is_stopped = threading.Event()

    def send_packets():
        for packet in generate_rtp_packets():
            bridge.send_frame(packet)
            if is_stopped.wait(0.02):
                return

    thread = threading.Thread(target=send_packets)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


@pytest.fixture
def bridge(loopback_pool):
    return loopback_pool.create_bridge()


@pytest.fixture
def tone(tmp_path):
    return write_tone(tmp_path / "tone.wav", 400, 2)


def test_audio_caller_refuses_rtp_bridge(alice, bob, bridge, tone, tmp_path):
    up = bob.start_up(bridge.option)
    output = write_tone(tmp_path / "output.wav", 1000, 1)
    earlier_recording = output.read_bytes()
    with send_rtp(bridge):
        call = alice.run_command(
            "call", "bob", "--input", tone, "--output", output, expected_status=1
        )
    assert call.wait_for_event("call_closed")["reason"] == "unsupported_format"
    assert "'bob' sends RTP" in call.read_stderr()
    assert "sends RTP" in up.wait_for_event("warning")["message"]
    assert up.wait_for_event("call_closed")["reason"] == "unsupported_format"
    assert output.read_bytes() == earlier_recording


def test_rtp_bridge_that_only_receives_declines_audio_caller(alice, bob, bridge, tone):
    up = bob.start_command("up", bridge.option)
    up.wait_for_event("registered")
    with send_rtp(bridge):
        call = alice.run_command("call", "bob", "--input", tone, expected_status=1)
    assert call.wait_for_event("call_closed")["reason"] == "unsupported_format"
    assert "sends RTP" in up.wait_for_event("call_closed")["message"]


@pytest.mark.parametrize("is_group", [False, True])
def test_audio_callee_declines_rtp_bridge(alice, bob, carol, bridge, tmp_path, is_group):
    callees = [bob, carol] if is_group else [bob]
    ups = [callee.start_up("--record-dir", tmp_path / callee.name) for callee in callees]
    with send_rtp(bridge):
        names = [callee.name for callee in callees]
        call = alice.run_command("call", *names, bridge.option, expected_status=1)
    assert "this --udp-bridge sends RTP" in call.read_stderr()
    for up in ups:
        assert up.wait_for_event("call_closed")["reason"] == "unsupported_format"
        assert not read_samples(up.wait_for_event("call_recorded")["path"]).any()


def test_group_continues_without_member_that_sends_rtp(alice, bob, carol, bridge, tone, tmp_path):
    bob_up = bob.start_up(bridge.option)
    carol_up = carol.start_up("--record-dir", tmp_path)
    with send_rtp(bridge):
        call = alice.run_command("call", "bob", "carol", "--input", tone, expected_status=1)
    assert "'bob' sends RTP" in call.read_stderr()
    assert "sends RTP" in bob_up.wait_for_event("warning")["message"]
    recording = carol_up.wait_for_event("call_recorded")["path"]
    assert measure_tone_duration_s(recording, 400) > 1
    assert np.abs(read_samples(recording)).max() < 0.6


def test_application_that_sends_no_opus_is_declined(alice, bob, tmp_path):
    up = bob.start_up("--record-dir", tmp_path)
    program = """if True:
        import random, roamlink
        with roamlink.Endpoint() as endpoint:
            call = endpoint.open_call("bob", label="pcm")
            generator = random.Random(1)
            while not isinstance(event := endpoint.wait_event(0.02), roamlink.events.CallClosed):
                try:
                    call.send_frame(generator.randbytes(320))
                except roamlink.RoamlinkError:
                    pass
            assert event.reason == "unsupported_format"
    """
    alice.start_application(sys.executable, "-c", program).wait_for_success()
    assert "not Opus" in up.wait_for_event("call_closed")["message"]


def test_application_rejects_the_format_of_a_command(alice, bob, tone, tmp_path):
    program = """if True:
        import pathlib, roamlink, sys
        with roamlink.Endpoint() as endpoint:
            while not isinstance(event := endpoint.wait_event(30), roamlink.events.IncomingCall):
                assert event is not None
            endpoint.get_call(event.call).reject_format()
            while not isinstance(event := endpoint.wait_event(30), roamlink.events.CallClosed):
                assert event is not None
            assert event.reason == "unsupported_format"
            # A closed Endpoint is a hang-up, which can overtake the reason.
            while not pathlib.Path(sys.argv[1]).exists():
                endpoint.wait_event(0.02)
    """
    exit_marker = tmp_path / "exit"
    bob.start_up().terminate()
    application = bob.start_application(sys.executable, "-c", program, exit_marker)
    call = alice.run_command("call", "bob", "--input", tone, expected_status=1)
    assert call.wait_for_event("call_closed")["reason"] == "unsupported_format"
    exit_marker.touch()
    application.wait_for_success()


def test_bridge_that_sends_bare_opus_is_heard(alice, bob, bridge, tone, tmp_path):
    bob.start_up(bridge.option)
    call = alice.start_command("call", "bob", "--input", tone, "--output", tmp_path / "echo.wav")

    def echo_frames():
        for frame in bridge.iterate_frames(0.1):
            bridge.send_frame(frame)
        return not call.is_running

    wait_until(echo_frames, "the end of the call")
    call.wait_for_success()
    assert measure_tone_duration_s(tmp_path / "echo.wav", 400) > 1
