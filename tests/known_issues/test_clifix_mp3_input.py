"""`call --input` refuses or fails MP3 files that a81bf76 plays in full (docs/cli.md, --input)."""

import subprocess

import pytest
from clients_support import add_phones, measure_tone_duration_s, start_up

pytestmark = pytest.mark.xfail(reason="clifix-1")


def encode_mp3(path, *options):
    source = ["-f", "lavfi", "-i", "aevalsrc=0.2*sin(2*PI*400*t):d=1.5:s=44100"]
    subprocess.run(["ffmpeg", "-v", "error", *source, "-b:a", "128k", *options, path], check=True)
    return path.read_bytes()


def create_input(path, kind):
    if kind == "starts_within_frame":  # A capture of a stream, or a part made by `split`.
        data = encode_mp3(path, "-write_xing", "0", "-id3v2_version", "0")[200:]
    elif kind == "padding_after_id3":  # Zero bytes that the size of the ID3v2 tag excludes.
        data = encode_mp3(path)
        tag_size = 10 + (data[8] << 7 | data[9])
        data = data[:tag_size] + bytes(512) + data[tag_size:]
    elif kind == "trailing_padding":
        data = encode_mp3(path) + bytes(4096)
    else:
        data = encode_mp3(path)
    path.write_bytes(data)


def check_playback(lab, fleet, tmp_path, kind):
    create_input(tmp_path / "message.mp3", kind)
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    callee = start_up(bob, "--record-dir", tmp_path / "calls")
    alice.start_command("call", "bob", "--input", tmp_path / "message.mp3").wait_for_success()
    assert measure_tone_duration_s(callee.wait_for_event("call_recorded")["path"], 400) > 1


@pytest.mark.parametrize("kind", ["starts_within_frame", "padding_after_id3", "trailing_padding"])
def test_mp3_is_played(lab, fleet, tmp_path, kind):
    check_playback(lab, fleet, tmp_path, kind)
