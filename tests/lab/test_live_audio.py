"""A call between real-time ALSA devices. bench/audio measures its delay against the target."""

import time

import pytest

from lab.sound_server import SoundServer, create_click_track, find_click_times, match_clicks


def test_click_matcher_reports_delays_and_missing_clicks():
    track = create_click_track(1.3)
    heard = create_click_track(1.3)
    heard[15_000:25_000] = 0
    heard_times = [time + 0.2 for time in find_click_times(heard)]
    delays_ms = match_clicks(find_click_times(track), heard_times)
    assert [delay and round(delay) for delay in delays_ms] == [200, None, 200, 200]


def test_clicks_are_heard_before_and_after_a_failover(lab, fleet, tmp_path, monkeypatch):
    alice, bob = (
        fleet.add_phone(name, wifi=lab.add_wifi(), lte=lab.add_lte(), start=False)
        for name in ("alice", "bob")
    )
    sound_server = SoundServer(lab.add_host("sound"), tmp_path)
    for name, value in sound_server.environment.items():
        monkeypatch.setenv(name, value)
    bob.start_command("up", "--speaker=speaker").wait_for_event("registered")
    alice.start_command("call", "bob", "--microphone=microphone").wait_for_event("call_connected")
    time.sleep(2)
    sound_server.start_clicks(8)
    time.sleep(4)
    lab.fail_links(alice.wifi, bob.wifi)
    delays_ms = sound_server.measure_delays_ms()
    assert any(delays_ms[:6])
    assert any(delays_ms[-6:])


@pytest.fixture
def sound_server(lab, tmp_path, monkeypatch):
    server = SoundServer(lab.add_host("sound"), tmp_path)
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    return server


def start_live_call(lab, fleet):
    alice, bob = (
        fleet.add_phone(name, wifi=lab.add_wifi(), start=False) for name in ("alice", "bob")
    )
    callee = bob.start_command("up", "--speaker=speaker")
    callee.wait_for_event("registered")
    caller = alice.start_command("call", "bob", "--microphone=microphone")
    caller.wait_for_event("call_connected")
    time.sleep(2)
    return caller, callee


def pause_process(process, duration_s):
    with process.suspend_process_tree():
        time.sleep(duration_s)


def test_speech_from_before_a_stall_is_not_played_late(lab, fleet, sound_server):
    caller, _ = start_live_call(lab, fleet)
    pause_process(caller, 2.5)
    time.sleep(1)
    # A delay above 1 s leaves the first clicks unmatched.
    sound_server.start_clicks(2)
    assert any(sound_server.measure_delays_ms()[:4])


def test_suspension_is_no_device_error(lab, fleet, sound_server):
    caller, callee = start_live_call(lab, fleet)
    for process in (caller, callee):
        pause_process(process, 4)
        time.sleep(1)
        assert process.get_events("warning") + process.get_events("call_closed") == []


def test_call_uses_its_devices_again_after_the_sound_server_restarts(
    lab, fleet, sound_server, tmp_path
):
    caller, callee = start_live_call(lab, fleet)
    sound_server.process.terminate()
    for process in (caller, callee):
        assert "the call goes on" in process.wait_for_event("warning")["message"]
    new_server = SoundServer(lab.add_host("sound2"), tmp_path)
    new_server.start_clicks(6)
    assert any(new_server.measure_delays_ms())


def test_hung_sound_server_delays_no_other_command(lab, fleet, sound_server):
    alice, _ = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    sound_server.process.pause()
    live_call = alice.start_command("call", "bob", "--microphone=microphone")
    time.sleep(0.5)
    alice.run_command("call", "bob", "--silent", "--duration=0.1")
    alice.run_command("status")
    assert live_call.wait_for_exit() == 1
    assert alice.process.terminate() == 0
