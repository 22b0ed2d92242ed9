"""Calls with audio files and devices. A busy machine may drop frames, so half a tone suffices."""

import fcntl
import signal
import subprocess
import time
from pathlib import Path

import pytest

from lab.sandbox import find_program
from tests.support.audio_signals import measure_amplitudes, measure_tone_duration_s, write_tone


@pytest.mark.parametrize(
    ("name", "sample_rate", "channel_count"),
    [("a.wav", 8000, 1), ("a.wav", 22050, 1), ("a.flac", 44100, 2), ("a.wav", 96000, 6)],
)
def test_files_play_in_both_directions(alice, bob, tmp_path, name, sample_rate, channel_count):
    answer = write_tone(tmp_path / "answer.wav", 1000, 1)
    up = bob.start_up("--input", answer, "--record-dir", tmp_path / "recordings")
    question = write_tone(tmp_path / name, 400, 1, sample_rate, channel_count)
    output = tmp_path / "output.wav"
    alice.run_command("call", "bob", "--input", question, "--output", output)

    recording = Path(up.wait_for_event("call_recorded")["path"])
    assert recording.name == "alice-1.wav"
    assert 0.5 < measure_tone_duration_s(recording, 400) < 1.3
    assert 0.5 < measure_tone_duration_s(output, 1000) < 1.3
    assert measure_tone_duration_s(output, 400) == 0


def test_call_is_recorded_on_a_system_that_was_suspended(alice, bob, tmp_path):
    bob.start_up("--input", write_tone(tmp_path / "answer.wav", 1000, 1))
    output = tmp_path / "output.wav"
    shift_boot_clock = ["unshare", "--time", "--kill-child", "--boottime=3600"]
    command = [find_program("roamlink"), "call", "bob", "--duration=1.5", f"--output={output}"]
    alice.start_application(*shift_boot_clock, *command).wait_for_success()
    assert measure_tone_duration_s(output, 1000) > 0.5


def test_callee_learns_the_priority(alice, bob):
    up = bob.start_up()
    alice.run_command("call", "bob", "--silent", "--duration=0.1", "--priority=high")
    assert up.wait_for_event("incoming_call")["priority"] == "high"


@pytest.mark.parametrize(
    ("options", "status"),
    [
        (["--priority=urgent"], 2),
        (["--priority=emergency"], 1),
        (["--min-bitrate=24", "--max-bitrate=16"], 2),
        (["--max-bitrate=5"], 2),
    ],
)
def test_invalid_priority_or_bitrate_is_refused(alice, options, status):
    alice.run_command("call", "bob", "--silent", *options, expected_status=status)


def test_recordings_never_overwrite_each_other(alice, bob, tmp_path):
    (tmp_path / "alice-1.wav").write_text("earlier")
    up = bob.start_up("--record-dir", tmp_path)
    alice.run_command("call", "bob", "--silent", "--duration=1")
    assert up.wait_for_event("call_recorded")["path"] == str(tmp_path / "alice-2.wav")
    assert (tmp_path / "alice-1.wav").read_text() == "earlier"


def test_failed_call_keeps_an_existing_output(alice, tmp_path):
    output = tmp_path / "output.wav"
    output.write_text("earlier")
    alice.run_command("call", "nobody", "--output", output, expected_status=1)
    assert output.read_text() == "earlier"


def test_crew_call_mixes_all_peers(alice, bob, carol, tmp_path):
    for device, frequency_hz in [(bob, 400), (carol, 1000)]:
        device.start_up(
            "--input", write_tone(tmp_path / f"{device.name}.wav", frequency_hz, 1), "--loop"
        )
    output = tmp_path / "mix.flac"
    alice.run_command("call", "bob", "carol", "--output", output, "--duration=3")
    assert measure_tone_duration_s(output, 400) > 1.5
    assert measure_tone_duration_s(output, 1000) > 1.5


def test_members_that_call_each_other_hear_each_other_once(alice, bob, carol, tmp_path):
    frequencies_hz = {"alice": 400, "bob": 700, "carol": 1100}
    devices = [alice, bob, carol]
    for device in devices:
        device.start_up()
    calls = [
        device.start_call(
            *(frequencies_hz.keys() - {device.name}),
            "--input",
            write_tone(tmp_path / f"{device.name}.wav", frequencies_hz[device.name], 4),
            f"--output={tmp_path / f'{device.name}-mix.wav'}",
        )
        for device in devices
    ]
    for call in calls:
        call.wait_for_success()
    for listener in frequencies_hz:
        for speaker, frequency_hz in frequencies_hz.items():
            duration_s = measure_tone_duration_s(tmp_path / f"{listener}-mix.wav", frequency_hz)
            assert duration_s < 0.1 if speaker == listener else duration_s > 1


def test_call_uses_the_default_alsa_device(alice, bob, tmp_path, monkeypatch):
    microphone = write_tone(tmp_path / "tone.wav", 400, 20)
    monkeypatch.setenv("ALSA_CONFIG_PATH", str(tmp_path / "alsa.conf"))
    (tmp_path / "alsa.conf").write_text(f"""
        pcm.default {{ type asym; capture.pcm microphone; playback.pcm speaker }}
        pcm.microphone {{ type plug; slave {{ format S16_LE; pcm {{
            type file; slave.pcm {{ type null }}; file "/dev/null"; infile "{microphone}" }} }} }}
        pcm.speaker {{ type plug; slave {{ format S16_LE; pcm {{
            type file; slave.pcm {{ type null }}; file "{tmp_path}/speaker.wav"; format wav }} }} }}
    """)
    answer = write_tone(tmp_path / "answer.wav", 1000, 2)
    up = bob.start_up("--input", answer, "--record-dir", tmp_path)
    assert alice.run_command("call", "bob", "--duration=2").get_events("warning") == []
    assert measure_tone_duration_s(up.wait_for_event("call_recorded")["path"], 400) > 1
    assert measure_tone_duration_s(tmp_path / "speaker.wav", 1000) > 1


@pytest.mark.parametrize(
    ("options", "reason", "opens_microphone"),
    [
        ("", "local_close", False),
        ("--allow-caller=carol", "declined", False),
        ("--live --allow-caller=carol --allow-caller=al*", "local_close", True),
        ("--live --allow-caller=carol,alic", "declined", False),
    ],
)
def test_answered_call_opens_the_microphone_only_on_request(
    alice, bob, tmp_path, monkeypatch, options, reason, opens_microphone
):
    # The `file` plugin creates its file when the device is first read.
    marker_path = tmp_path / "microphone.raw"
    monkeypatch.setenv("ALSA_CONFIG_PATH", str(tmp_path / "alsa.conf"))
    (tmp_path / "alsa.conf").write_text(f"""
        pcm.default {{ type asym; capture.pcm microphone; playback.pcm {{ type null }} }}
        pcm.microphone {{ type file; slave.pcm {{ type null }}; file "{marker_path}" }}
    """)
    up = bob.start_up(*options.split())
    marker_path.unlink(missing_ok=True)  # `up` opens the devices once at its start, to check them.
    is_declined = reason == "declined"
    call = alice.run_command(
        "call",
        "bob",
        "--silent",
        f"--duration={20 if is_declined else 1}",
        expected_status=int(is_declined),
    )
    assert call.events[-1]["reason"] == reason
    assert up.wait_for_event("call_declined" if is_declined else "incoming_call")["peer"] == "alice"
    assert marker_path.exists() == opens_microphone


def test_call_without_a_sound_card_warns_and_connects(alice, bob, monkeypatch):
    monkeypatch.setenv("ALSA_CONFIG_PATH", "/dev/null")
    bob.start_up()
    call = alice.start_call("bob")
    assert "microphone 'default'" in call.get_events("warning")[0]["message"]


def test_invited_members_hear_each_other(alice, bob, carol, tmp_path):
    bob.start_up("--input", write_tone(tmp_path / "bob.wav", 400, 1), "--loop")
    up = carol.start_up("--record-dir", tmp_path)
    call = alice.run_command("call", "bob", "carol", "--silent", "--duration=4")
    assert {event["peer"] for event in call.get_events("call_connected")} == {"bob", "carol"}
    assert up.wait_for_event("incoming_call")["is_group"]
    assert measure_tone_duration_s(up.wait_for_event("call_recorded")["path"], 400) > 1.5


def test_declined_call_keeps_an_existing_output(alice, bob, tmp_path):
    alice.start_up()
    bob.start_up("--allow-caller=carol")
    output = tmp_path / "output.wav"
    output.write_text("earlier")
    for _ in range(40):
        alice.run_command("call", "bob", "--output", output, expected_status=1)
        assert output.read_bytes() == b"earlier"


@pytest.mark.parametrize("name", ["output.wav", "output.flac", "output.ogg"])
def test_silent_call_replaces_the_output(alice, bob, tmp_path, name):
    bob.start_up()
    output = write_tone(tmp_path / name, 400, 10)
    alice.run_command("call", "bob", "--output", output, "--duration=1")
    amplitudes = measure_amplitudes(output, 400)
    assert len(amplitudes) > 25
    assert amplitudes.max() < 0.001


def test_draining_call_delays_no_other_recording(alice, bob, carol, tmp_path):
    tone = write_tone(tmp_path / "tone.wav", 400, 1)
    alice.start_up()
    up = bob.start_up("--record-dir", tmp_path)
    carol.start_up("--input", tone, "--loop")
    options = ["--deadline=2000", "--output", tmp_path / "carol.wav", "--duration=1"]
    bob.start_command("call", "carol", *options).wait_for_event("call_closed")
    alice.run_command("call", "bob", "--input", tone)
    assert measure_tone_duration_s(up.wait_for_event("call_recorded")["path"], 400) > 0.5


@pytest.mark.parametrize(
    ("command", "status"),
    [
        ("{encode} -q:a 4 -f mp3 - > input", 1),
        ("{encode} a.mp3 && cat a.mp3 a.mp3 > input", 1),
        ("{encode} a.ogg && {encode} b.ogg && cat a.ogg b.ogg > input", 1),
        ("{encode} a.flac && cat a.flac a.flac > input", 1),
        ("{encode} -ar 48000 a.flac && cat a.flac a.flac > input", 1),
        ("{encode} a.wav && cat a.wav a.wav > input", 1),
        ("{encode} a.aiff && cat a.aiff a.aiff > input", 1),
        ("{encode} -f flac - > input", 0),
        ("{encode} -f wav - > input", 0),
        ("{encode} -q:a 4 -write_id3v1 1 -metadata title=tone -f mp3 input", 0),
        ("{encode} -b:a 320k -f mp3 - > input", 0),
        ("{encode} -f ogg input", 0),
        ("{encode} -ar 8000 -f mp3 input && head -c 8192 /dev/zero >> input", 0),
        ("{encode} -write_xing 0 a.mp3 && tail -c +200 a.mp3 > b.mp3 && ln -s b.mp3 input", 0),
    ],
)
def test_input_that_is_decoded_only_in_part_is_a_failure(alice, bob, tmp_path, command, status):
    bob.start_up()
    encode = "ffmpeg -v error -f lavfi -i sine=400 -t 2"
    subprocess.run(command.format(encode=encode), shell=True, check=True, cwd=tmp_path)
    call = alice.run_command("call", "bob", "--input", tmp_path / "input", expected_status=status)
    assert ("to its end" in call.read_stderr()) == bool(status)


def test_recording_that_cannot_be_completed_is_a_failure(alice, bob, tmp_path):
    bob.start_up("--input", write_tone(tmp_path / "tone.wav", 400, 1), "--loop")
    # The encoder writes less than a second of audio only when the file is closed.
    limit_file_size = ["sh", "-c", 'trap "" XFSZ; ulimit -f 2; exec "$@"', "sh"]
    options = ["--duration=0.5", "--output", tmp_path / "output.opus"]
    call = alice.start_application(
        *limit_file_size, find_program("roamlink"), "call", "bob", *options
    )
    assert call.wait_for_exit() == 1
    assert "cannot write audio file" in call.read_stderr()


def test_recording_keeps_the_audio_from_before_its_file_opened(alice, bob, tmp_path):
    up = bob.start_up("--input", write_tone(tmp_path / "tone.wav", 400, 1))
    output = tmp_path / "output.wav"
    output.write_text("earlier")
    with output.open() as file:
        # A lease blocks the other process's open. By default, its signal would end this process.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        call = alice.start_command("call", "bob", "--output", output, "--duration=3")
        up.wait_for_event("incoming_call")
        time.sleep(1.5)
    call.wait_for_success()
    assert measure_tone_duration_s(output, 400) > 0.5
