"""The streams and the safe defaults of `--rtp-bridge`. tests/lab has the real RTP programs."""

import contextlib
import itertools
import socket
import struct
import threading
import time
from pathlib import Path

import pytest

from lab.loopback import find_free_ports
from lab.process import wait_until
from tests.support.audio_signals import read_samples

HEADER = struct.Struct(">BBHII")


@pytest.fixture
def console(stopped_pool):
    """A bridge whose `option` selects one RTP stream."""
    bridge = stopped_pool.create_bridge()
    bridge.option = bridge.option.replace("--udp-bridge", "--rtp-bridge")
    return bridge


def receive_headers(console, count):
    datagrams = list(itertools.islice(console.iterate_frames(20), count))
    assert len(datagrams) == count
    return [HEADER.unpack_from(datagram) for datagram in datagrams]


@contextlib.contextmanager
def measure_stalls(process_id):
    """Yield the seconds that each thread of the process, and the whole machine, could not run."""
    stalls_s = {"machine": 0.0}
    stop_event = threading.Event()

    def take_samples():
        sample_time = time.monotonic()
        while not stop_event.wait(0.01):
            for path in Path(f"/proc/{process_id}/task").iterdir():
                with contextlib.suppress(OSError):
                    stalls_s[path] = int((path / "schedstat").read_text().split()[1]) / 1e9
            previous_time, sample_time = sample_time, time.monotonic()
            if sample_time - previous_time > 0.05:
                stalls_s["machine"] += sample_time - previous_time

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield stalls_s
    finally:
        stop_event.set()
        thread.join()


def test_successive_calls_continue_one_stream(alice, bob, console):
    up = bob.start_up(console.option, "--rtp-streams=1", "--rtp-payload-type=100")
    headers = []
    with measure_stalls(up.get_system_process().pid) as stalls_s:
        for count in (1, 2):
            alice.run_command("call", "bob", "--silent", "--duration=0.5")
            wait_until(lambda count=count: len(up.get_events("call_closed")) == count, "the end")
            headers += map(HEADER.unpack_from, console.receive_frames(0.5))
    versions, types, sequences, timestamps, ssrcs = map(list, zip(*headers, strict=True))
    assert set(versions) == {0x80}
    assert set(ssrcs) == {event["ssrc"] for event in up.get_events("rtp_stream")}
    assert len(set(ssrcs)) == 1
    assert (types[0], types.count(0x80 | 100), types.count(100)) == (0x80 | 100, 2, len(types) - 2)
    assert {(second - first) % 2**16 for first, second in itertools.pairwise(sequences)} == {1}
    steps = [(second - first) % 2**32 for first, second in itertools.pairwise(timestamps)]
    assert steps.pop(types.index(0x80 | 100, 1) - 1) > 24_000
    # Only a stall of over 140 ms omits packets, and at most those of its own duration.
    gaps = [step for step in steps if step != 960]
    assert all(gap % 960 == 0 and gap >= 8 * 960 for gap in gaps)
    assert sum(gap - 2 * 960 for gap in gaps) / 48_000 <= sum(stalls_s.values())


def test_call_is_declined_while_every_stream_has_one(alice, bob, carol, console):
    up = bob.start_up(console.option, "--rtp-streams=1")
    call = alice.start_call("bob", "--silent")
    up.wait_for_event("rtp_stream")
    declined = carol.run_command("call", "bob", "--silent", expected_status=1)
    assert declined.wait_for_event("call_closed")["reason"] == "declined"
    assert "--rtp-streams, which is 1" in up.wait_for_event("warning")["message"]
    call.terminate()
    up.wait_for_event("call_closed")
    carol.run_command("call", "bob", "--silent", "--duration=0.5")
    wait_until(lambda: len(up.get_events("rtp_stream")) == 2, "carol's stream")


def test_no_caller_hears_the_bridge_by_default(alice, bob, console, tmp_path):
    up = bob.start_up(console.option, "--rtp-streams=1")
    call = alice.start_call("bob", f"--output={tmp_path}/heard.wav")
    receive_headers(console, 1)
    sequences = itertools.count()

    def is_dropped():
        sequence = next(sequences)
        console.send_frame(
            HEADER.pack(0x80, 111, sequence, 960 * sequence, 7) + b"\xf8" + bytes(range(60))
        )
        return [event["message"] for event in up.get_events("warning")]

    assert "--rtp-bridge (1 so far): no caller hears" in wait_until(is_dropped, "the warning")[0]
    call.terminate()
    assert not read_samples(tmp_path / "heard.wav").any()


def test_datagram_from_before_the_call_is_ignored(alice, bob, console):
    up = bob.start_up(console.option, "--rtp-streams=1", "--allow-caller=alice")
    console.send_frame(b"not RTP")
    alice.start_call("bob", "--silent")
    receive_headers(console, 1)

    def get_warnings():
        console.send_frame(HEADER.pack(0x80, 0, 1, 160, 7) + bytes(160))
        return up.get_events("warning")

    assert "G.711" in wait_until(get_warnings, "the warning")[0]["message"]


def test_busy_port_of_a_later_stream_is_an_error(bob):
    port = find_free_ports(6)
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", port + 4))
        option = f"--rtp-bridge=127.0.0.1:{port}=127.0.0.1:{port + 2}"
        up = bob.run_command("up", option, is_json=False, expected_status=1)
    assert f"127.0.0.1:{port + 4}" in up.read_stderr()
    assert "fewer --rtp-streams" in up.read_stderr()


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--rtp-bridge=5004"], "invalid --rtp-bridge '5004'"),
        (["--rtp-bridge=127.0.0.1:5004=127.0.0.1:5004"], "FORWARD must differ"),
        (["--rtp-bridge=127.0.0.1:5004=192.0.2.1:5004"], "--rtp-bridge cannot send from loopback"),
        (["--rtp-bridge=127.0.0.1:5004=127.0.0.1:65530"], "lower it to 3"),
        (["--rtp-bridge=127.0.0.1:5004=127.0.0.1:5006", "--rtp-payload-type=8"], "96 to 127"),
        (["--rtp-bridge=127.0.0.1:5004=127.0.0.1:5006", "--rtp-streams=257"], "1 to 256"),
        (["--rtp-bridge=127.0.0.1:5004=127.0.0.1:5006", "--live"], "excludes"),
        (["--rtp-streams=2"], "requires --rtp-bridge"),
    ],
)
def test_invalid_options_are_usage_errors(stopped_pool, options, expected_message):
    device = stopped_pool.add_device("bob")
    up = device.run_command("up", *options, is_json=False, expected_status=2)
    assert expected_message in up.read_stderr()
