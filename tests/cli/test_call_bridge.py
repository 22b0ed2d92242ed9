"""Calls through `--udp-bridge`."""

import fcntl
import json
import os
import re
import signal
import subprocess
import sys
import time

import pytest

from lab.process import wait_until
from lab.sandbox import find_program
from tests.support.audio_signals import measure_tone_duration_s, write_tone


@pytest.fixture
def near(loopback_pool):
    return loopback_pool.create_bridge()


@pytest.fixture
def far(loopback_pool):
    return loopback_pool.create_bridge()


@pytest.mark.parametrize("is_caller_up", [False, True])
def test_frames_pass_unchanged_in_both_directions(alice, bob, near, far, is_caller_up):
    up = bob.start_up(far.option)
    if is_caller_up:
        alice.start_up()
    call = alice.start_call("bob", near.option)
    for size in [1, 80, 960]:
        near.wait_for_delivery(far, os.urandom(size))
        far.wait_for_delivery(near, os.urandom(size))

    (peer,) = alice.get_status()["peers"]
    assert (peer["name"], peer["handshake_count"]) == ("bob", 1)
    (path,) = [path for path in peer["paths"] if path["role"] == "active"]
    assert path.keys() >= {"link", "remote", "kind", "rtt_ms"}

    call.send_signal(signal.SIGINT)
    call.wait_for_success()
    assert call.events[-1]["reason"] == "local_close"
    assert up.wait_for_event("call_closed")["reason"] == "peer_close"


def test_oversize_datagram_is_dropped_with_a_warning(alice, bob, near, far):
    bob.start_up(far.option)
    call = alice.start_call("bob", near.option)
    near.send_frame(bytes(961))
    assert "961 bytes" in call.wait_for_event("warning")["message"]
    assert far.receive_frames(0.2) == []
    near.wait_for_delivery(far, b"next")


def test_up_bridge_serves_simultaneous_and_successive_calls(
    loopback_pool, alice, bob, carol, near, far
):
    bob.start_up(far.option)
    far.send_frame(b"before any call")
    first_call = alice.start_call("bob", near.option)
    assert near.receive_frames(0.2) == []
    third = loopback_pool.create_bridge()
    carol.start_call("bob", third.option)
    for bridge in [near, third]:
        bridge.wait_for_delivery(far, os.urandom(20))
        far.wait_for_delivery(bridge, b"to everyone")
    assert set(near.receive_frames() + third.receive_frames()) <= {b"to everyone"}

    first_call.terminate()
    alice.start_call("bob", near.option)
    far.wait_for_delivery(near, b"second call")


def test_killed_client_ends_its_call_and_frees_its_port(alice, bob, near):
    up = bob.start_up()
    alice.start_up()
    alice.start_call("bob", near.option).kill()
    assert up.wait_for_event("call_closed")["reason"] == "peer_close"
    alice.start_call("bob", near.option)


def test_paused_client_delays_no_frame(alice, bob, near, far):
    bob.start_up(far.option)
    alice.start_up()
    alice.start_call("bob", near.option).pause()
    near.wait_for_delivery(far, b"forward")
    far.wait_for_delivery(near, b"backward")


def test_datagram_that_waited_past_its_deadline_is_not_delivered(alice, bob, near, far):
    bob.start_up(far.option)
    call = alice.start_call("bob", near.option)
    with call.suspend_process_tree():
        near.send_frame(b"stale")
        time.sleep(0.3)
    assert far.receive_frames(0.3) == []
    near.wait_for_delivery(far, b"fresh")


def test_blocked_stdout_delays_neither_frames_nor_the_exit(alice, bob, near, far):
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    command = [find_program("roamlink"), "up", "--state-dir", bob.state_directory, far.option]
    with subprocess.Popen(command, stdout=write_end) as up:
        try:
            wait_until(lambda: alice.start_command("lookup", "bob").wait_for_exit() == 0, "bob")
            alice.start_call("bob", near.option)
            near.wait_for_delivery(far, b"forward")
            up.terminate()
            up.wait(20)
        finally:
            up.kill()
    os.close(read_end)
    os.close(write_end)


def test_call_is_held_and_resumed(alice, bob, near, far):
    up = bob.start_up(far.option)
    call = alice.start_call("bob", near.option)
    up.pause()
    wait_until(lambda: near.send_frame(b"frame") or call.get_events("call_held"), "the hold")
    up.resume()
    call.wait_for_event("call_resumed")
    near.wait_for_delivery(far, b"after the hold")
    assert up.terminate() == 0
    call.wait_for_success()
    assert call.events[-1]["reason"] == "peer_close"


def test_call_fails_when_its_endpoint_stops(alice, bob):
    bob.start_up()
    up = alice.start_up()
    call = alice.start_call("bob", "--silent")
    up.kill()
    assert call.wait_for_exit() == 1
    assert call.events[-1]["event"] == "call_closed"


@pytest.mark.parametrize(
    ("peer", "reason"), [("nobody", "unknown_peer"), ("bob", "peer_unreachable")]
)
def test_call_to_absent_peer_fails(alice, bob, peer, reason):
    bob.start_up().kill()
    call = alice.run_command("call", peer, "--silent", expected_status=1)
    assert [(event["event"], event["reason"]) for event in call.events] == [("call_closed", reason)]
    assert call.read_stderr().count("\n") == 1
    assert peer in call.read_stderr()


def test_rtp_passes_between_ffmpeg_processes(loopback_pool, alice, bob, near, far, tmp_path):
    rtp_port = far.forward_port
    far.socket.close()
    description = tmp_path / "stream.sdp"
    description.write_text(
        f"v=0\nc=IN IP4 127.0.0.1\nm=audio {rtp_port} RTP/AVP 97\na=rtpmap:97 opus/48000/2\n"
    )
    output = tmp_path / "received.wav"
    ffmpeg = ["ffmpeg", "-nostdin", "-loglevel", "error"]
    receiver = loopback_pool.start_process(
        *ffmpeg, "-protocol_whitelist", "file,udp,rtp", "-localaddr", "127.0.0.1",
        "-i", description, "-t", "2", output,
    )  # fmt: skip
    bob.start_up(far.option)
    alice.start_call("bob", near.option)
    # RTCP shares the port, so that nothing is sent to the next one.
    port = near.listen_port
    loopback_pool.start_process(
        *ffmpeg, "-re", "-i", write_tone(tmp_path / "tone.wav", 600, 30), "-c:a", "libopus",
        "-f", "rtp", f"rtp://127.0.0.1:{port}?rtcpport={port}",
    )  # fmt: skip
    receiver.wait_for_success(40)
    assert measure_tone_duration_s(output, 600) > 1


def test_trace_page_has_links_paths_frames_and_events(alice, bob, near, far, tmp_path):
    up = bob.start_up(far.option, "--trace", tmp_path / "trace.html")
    alice.start_call("bob", near.option)
    near.wait_for_delivery(far, b"frame")
    time.sleep(0.5)
    up.terminate()
    page = (tmp_path / "trace.html").read_text()
    timeline = json.loads(re.search('type="application/json">(.*?)</script>', page)[1])
    lanes = {lane["label"]: lane for section in timeline["sections"] for lane in section["lanes"]}
    assert lanes["lo"]["spans"][0]["label"] == "up"
    assert lanes["Active path"]["spans"][-1]["label"].startswith("lo ")
    assert (lanes["Frame delay"]["limit"], len(lanes["Frame delay"]["points"]) > 0) == (110, True)
    assert "alice" in timeline["markers"][0]["label"]


def test_frames_pass_after_the_peer_raises_the_deadline(alice, bob, far):
    bob.start_up(far.option)
    program = """if True:
        import time, roamlink
        with roamlink.Endpoint() as endpoint:
            call = endpoint.open_call("bob")
            while not isinstance(endpoint.wait_event(), roamlink.events.CallConnected):
                pass
            call.set_deadline(2)
            while True:
                call.send_frame(b"old", age_s=0.5)
                time.sleep(0.02)
    """
    alice.start_application(sys.executable, "-c", program)
    assert next(far.iterate_frames(20), None) == b"old"


def test_loopback_bridge_to_another_host_is_refused(alice, near):
    option = f"--udp-bridge=127.0.0.1:{near.listen_port}=192.0.2.1:5006"
    call = alice.run_command("call", "nobody", option, expected_status=2)
    assert "another host" in call.read_stderr()


def test_equal_keepalives_of_two_group_calls_are_both_forwarded(
    loopback_pool, alice, bob, near, far
):
    bridges = [near, loopback_pool.create_bridge()]
    bob.start_up(far.option)
    alice.start_up()
    for bridge in bridges:
        alice.start_call("bob", "nobody", bridge.option, "--deadline=1000")
        bridge.wait_for_delivery(far, b"probe")
    far.receive_frames(0.3)
    for bridge in bridges:
        bridge.send_frame(b"keepalive")
    assert far.receive_frames(1) == [b"keepalive"] * 2


def test_bridge_without_up_forwards_no_frame_twice(loopback_pool, alice, bob, carol, near, far):
    for device in (bob, carol):
        device.start_up().terminate()
    alice.start_up("--allow-caller=carol")
    bob.start_command("call", "alice", "carol", near.option)
    carol.start_command("call", "alice", "bob", far.option)
    time.sleep(2)
    alice.start_command("call", "bob", "carol", loopback_pool.create_bridge().option)
    for index in range(200):
        near.send_frame(f"frame {index}".encode())
        time.sleep(0.02)
    frames = far.receive_frames(0.3)
    assert len(frames) == len(set(frames))


def test_bridge_without_up_forwards_no_frame_of_an_unlisted_device(
    loopback_pool, alice, bob, carol
):
    at_alice_up, at_alice_call, at_bob, at_carol = (loopback_pool.create_bridge() for _ in range(4))
    alice.start_up(at_alice_up.option)
    carol.start_up(at_carol.option)
    bob.start_call("alice", at_bob.option)
    alice.start_call("bob", "carol", at_alice_call.option)
    for index in range(50):
        at_carol.wait_for_delivery(at_alice_call, f"frame {index}".encode())
    assert at_bob.receive_frames(0.3) == []
    at_alice_up.wait_for_delivery(at_bob, b"from alice")


@pytest.mark.parametrize("has_up", [True, False])
def test_bridge_without_up_answers_its_peer_in_both_directions_once(alice, bob, near, far, has_up):
    up = alice.start_up()
    if not has_up:
        up.terminate()
    bob.start_command("call", "alice", far.option)
    time.sleep(1)  # Without `up` at alice, no event shows that bob is calling.
    alice.start_call("bob", near.option)
    for source, destination in [(near, far), (far, near)]:
        source.wait_for_delivery(destination, b"first")
        for index in range(25):
            source.send_frame(f"frame {index}".encode())
            time.sleep(0.02)
        frames = [frame for frame in destination.receive_frames(0.3) if frame != b"first"]
        assert frames
        assert len(frames) == len(set(frames))


@pytest.mark.parametrize("other_members", [[], ["nobody"]])
def test_bridge_without_allowed_callers_only_receives(alice, bob, near, far, other_members):
    up = bob.start_command("up", far.option)
    up.wait_for_event("registered")
    alice.start_call("bob", *other_members, near.option)
    near.wait_for_delivery(far, b"from alice")
    for _ in range(25):
        far.send_frame(b"from bob")
        assert near.receive_frames() == []
    assert "--allow-caller" in up.wait_for_event("warning")["message"]
