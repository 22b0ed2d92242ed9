"""`up`, the control socket, `lookup`, `status` and `doctor`."""

import fcntl
import os
import select
import signal
import socket
import stat
import time

import pytest

from lab.process import wait_until


def test_lookup_returns_the_registered_version(alice, bob):
    up = bob.start_up()
    assert up.events[0]["event"] == "ready"
    record = alice.run_command("lookup", "bob").events[-1]
    assert record["version"] >= up.get_events("registered")[0]["version"]
    assert (record["peer"], record["stale"], record["age_ms"]) == ("bob", False, 0)
    addresses = [entry["address"] for entry in record["candidates"] if entry["kind"] == "host"]
    assert addresses == bob.get_status()["links"][0]["addresses"]
    assert addresses[0] in alice.run_command("lookup", "bob", is_json=False).read_stdout()


def test_lookup_of_unknown_peer_fails(alice):
    assert "nobody" in alice.run_command("lookup", "nobody", expected_status=1).read_stderr()


def test_second_up_is_refused_and_a_killed_one_blocks_nothing(alice):
    first = alice.start_up()
    assert "already running" in alice.run_command("up", expected_status=1).read_stderr()
    assert alice.get_status()["name"] == "alice"
    first.kill()
    assert alice.get_status()["name"] == "alice"
    assert alice.start_up().terminate() == 0
    assert not (alice.state_directory / "control.sock").exists()


def test_control_socket_works_below_a_long_path_and_is_private(alice, tmp_path):
    parent = tmp_path / ("d" * 200)
    parent.mkdir()
    alice.state_directory = alice.state_directory.rename(parent / "alice")
    alice.start_up()
    assert "not running" not in alice.run_command("status", is_json=False).read_stdout()
    assert stat.S_IMODE((alice.state_directory / "control.sock").stat().st_mode) == 0o600


def test_concurrent_commands_without_up_all_succeed(alice, bob):
    bob.start_up()
    commands = [["status"], ["lookup", "bob"], ["call", "bob", "--silent", "--duration=0.2"]] * 3
    for process in [alice.start_command(*command) for command in commands]:
        process.wait_for_success(60)


def test_malformed_control_messages_leave_up_running(alice, monkeypatch):
    alice.start_up()
    monkeypatch.chdir(alice.state_directory)
    empty_map = b"\0\0\0\1\xa0"
    bodies = [
        b"abc",
        b"\x9b" + b"\xfe" * 8,  # An array that claims almost 2^64 elements.
        b"\x81" * 1_000_000 + b"\0",  # Nested arrays.
        b"\x7f" * 1_000_000,  # Nested strings of indefinite length.
    ]
    framed_bodies = [len(body).to_bytes(4, "big") + body for body in bodies]
    for message in [b"\xff" * 64, *framed_bodies, empty_map]:
        with socket.socket(socket.AF_UNIX) as client:
            client.settimeout(20)
            client.connect("control.sock")
            client.sendall(message)
            assert (b"error" in client.recv(1000)) == (message == empty_map)
    assert "not running" not in alice.run_command("status", is_json=False).read_stdout()


@pytest.mark.parametrize(
    "value", [b"\xf9\x7c\x00", b"\x20", b"\x19\x01\x00"], ids=["infinity", "-1", "256"]
)
def test_control_request_with_invalid_number_is_refused(alice, monkeypatch, value):
    alice.start_up()
    monkeypatch.chdir(alice.state_directory)
    body = b"\xa4gversion\x03gcommandnsend_mtu_probekpacket_size\x01dlink" + value
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(20)
        client.connect("control.sock")
        client.sendall(len(body).to_bytes(4, "big") + body)
        assert b"link is not an integer from 0 to 255" in client.recv(1000)
        client.sendall((2**20 + 1).to_bytes(4, "big"))
        assert client.recv(1000) == b"", "a request above the size limit closes the connection"


@pytest.mark.parametrize("option", ["--port=4000", "--no-tcp-fallback", "--no-port-mapping"])
def test_endpoint_option_beside_a_running_endpoint_is_reported(alice, option):
    alice.start_up()
    assert "ignoring the Endpoint options" in alice.run_command("status", option).read_stderr()
    assert alice.run_command("status").read_stderr() == ""


def test_status_watch_follows_a_call(alice, bob):
    bob.start_up()
    watch = bob.start_command("status", "--watch", "--interval=0.05")
    wait_until(lambda: watch.events, "the first status")
    assert watch.events[0]["peers"] == []
    alice.start_call("bob", "--silent")
    wait_until(lambda: any(peer["calls"] for peer in watch.events[-1]["peers"]), "the call")
    watch.send_signal(signal.SIGINT)
    watch.wait_for_success()


def test_doctor_passes_on_a_working_pool_without_ringing_the_peer(alice, bob):
    up = bob.start_up()
    doctor = alice.run_command("doctor", "bob")
    link, peer = doctor.get_events("link")[0], doctor.get_events("peer")[0]
    assert (link["reachable"], link["nat"]) == (True, "none")
    assert peer["reachable"]
    assert up.get_events("incoming_call") == []


def test_doctor_gives_a_remedy_for_each_fault(stopped_pool):
    doctor = stopped_pool.add_device("alice").run_command("doctor", "bob", expected_status=1)
    faults = {event["event"]: event["remedy"] for event in doctor.events if "remedy" in event}
    assert faults.keys() == {"link", "device", "registry", "peer"}


@pytest.mark.parametrize("arguments", [["call", "bob", "--silent"], ["status", "--watch"]])
def test_first_signal_leaves_the_calls_of_other_commands_running(alice, bob, carol, arguments):
    bob.start_up()
    carol.start_up()
    first = alice.start_command(*arguments)
    wait_until(lambda: first.events, "the first command's output")
    second = alice.start_call("carol", "--silent")
    first.send_signal(signal.SIGINT)
    wait_until(lambda: "waiting for other commands" in first.read_stderr(), "the first command")
    assert second.get_events("call_closed") == []

    assert first.terminate() == 0
    closure = second.wait_for_event("call_closed")
    assert (closure["reason"], closure["peer"]) == ("endpoint_stopped", "carol")
    assert closure["call"] == second.get_events("call_connected")[0]["call"]
    assert closure["message"]


def test_request_of_control_version_1_is_refused(alice, monkeypatch):
    alice.start_up()
    monkeypatch.chdir(alice.state_directory)
    body = b"\xa2gversion\x01gcommanddping"
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(20)
        client.connect("control.sock")
        client.sendall(len(body).to_bytes(4, "big") + body)
        assert b"restart its process" in client.recv(1000)


def test_endpoint_runs_without_its_control_socket(alice, bob):
    bob.start_up()
    (alice.state_directory / "control.sock").mkdir()
    call = alice.run_command("call", "bob", "--silent", "--duration=0.1")
    assert "cannot listen" in call.read_stderr()
    watch = alice.start_command("status", "--watch")
    wait_until(lambda: watch.events, "the first status")


def test_paused_watch_stops_no_other_command(alice, bob):
    bob.start_up()
    watch = alice.start_command("status", "--watch", "--no-port-mapping", is_json=False)
    wait_until(lambda: "is not running" in watch.read_stdout(), "the first status")
    watch.pause()
    alice.start_call("bob", "--silent", "--duration=0.1").wait_for_success()
    assert watch.read_stderr() == ""
    watch.kill()
    wait_until(lambda: not (alice.state_directory / "control.sock").exists(), "the Endpoint's end")
    alice.start_up()


@pytest.mark.parametrize("stop_signal", [signal.SIGTSTP, signal.SIGSTOP])
@pytest.mark.parametrize("command", [("call", "bob", "--silent"), ("send", "carol", __file__)])
def test_paused_first_command_stops_no_other_call(alice, bob, carol, command, stop_signal):
    bob.start_up()
    carol.start_up().terminate()
    first = alice.start_command(*command)
    wait_until((alice.state_directory / "control.sock").exists, "the Endpoint")
    second = alice.start_call("bob", "--silent")
    process = first.get_system_process()
    os.killpg(process.pid, stop_signal)
    wait_until(lambda: process.status() == "stopped", "the pause")
    assert second.terminate() == 0
    alice.start_call("bob", "--silent", "--duration=0.1").wait_for_success()


def test_up_starts_while_the_endpoint_of_a_killed_command_exits(alice, monkeypatch):
    monkeypatch.chdir(alice.state_directory)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("control.sock")
        listener.listen()
        up = alice.start_command("up")
        assert select.select([listener], [], [], 20)[0]
    up.wait_for_event("ready")


def test_endpoint_waits_for_the_lock_of_an_exiting_process(alice):
    with (alice.state_directory / "endpoint.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        start_time = time.monotonic()
        assert alice.start_command("up").wait_for_exit() == 1
        assert time.monotonic() - start_time >= 1


def test_call_reports_why_its_endpoint_cannot_start(alice, tmp_path):
    trace_path = tmp_path / "missing" / "trace.html"
    call = alice.start_command("call", "bob", "--silent", "--trace", trace_path)
    assert call.wait_for_exit() == 1
    assert str(trace_path.parent) in call.read_stderr()


def test_call_reports_a_killed_endpoint_process(alice, bob):
    bob.start_up()
    call = alice.start_call("bob", "--silent")
    (endpoint,) = call.get_system_process().children()
    endpoint.kill()
    assert call.wait_for_exit() == 1
    assert call.get_events("call_closed")[0]["reason"] == "endpoint_stopped"


def test_stale_socket_that_refuses_connections_blocks_nothing(alice):
    # The loop gives an error even to root, as another user's socket does to an ordinary one.
    (alice.state_directory / "control.sock").symlink_to("control.sock")
    alice.start_up()
    assert "not running" not in alice.run_command("status", is_json=False).read_stdout()


def test_endpoint_listens_again_for_a_command_that_connects_as_it_stops(
    alice, bob, build_directory, monkeypatch
):
    bob.start_up()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(build_directory / "tests" / "libblocked_unlink.so"))
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        call = alice.start_call("bob", "--silent")
    (alice.state_directory / "control.sock.block").touch()
    marker = alice.state_directory / "control.sock.blocked"
    call.send_signal(signal.SIGINT)
    wait_until(marker.exists, "the removal of the socket")
    monkeypatch.chdir(alice.state_directory)
    with socket.socket(socket.AF_UNIX) as client:
        client.connect("control.sock")
        marker.unlink()
        wait_until(lambda: "waiting for other commands" in call.read_stderr(), "the notice")
        assert (alice.state_directory / "control.sock").exists()
        assert alice.get_status()["name"] == "alice"
    call.wait_for_success()
