"""A call between real-time ALSA devices. bench/audio measures its delay against the target."""

import time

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
