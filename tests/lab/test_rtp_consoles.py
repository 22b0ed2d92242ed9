"""Real RTP programs behind `--rtp-bridge`, in calls with the built-in audio of phones on LTE.

Every tone repeats until each end has heard 1 s of it, so a busy machine only takes longer.
"""

import shlex
import sys
from pathlib import Path

import pytest

from lab.process import wait_until
from tests.support.audio_signals import measure_tone_duration_s, write_tone

TIMEOUT_S = 90
SDP = "v=0\no=- 0 0 IN IP4 127.0.0.1\ns=-\nc=IN IP4 127.0.0.1\nt=0 0\n"


def wait_for_tone(path, frequency_hz):
    def has_tone():
        has_header = path.exists() and path.stat().st_size > 4096
        return has_header and measure_tone_duration_s(path, frequency_hz) >= 1

    wait_until(has_tone, f"{frequency_hz} Hz in {path.name}", TIMEOUT_S)


@pytest.fixture
def dispatch(lab, fleet):
    return fleet.add_phone("dispatch", wired=lab.internet, start=False)


@pytest.fixture
def call_dispatch(lab, fleet, tmp_path):
    """Returns a function that starts a phone's call with a tone, and returns its recording."""

    def start_call(name, frequency_hz):
        tone, output = write_tone(tmp_path / f"{name}.wav", frequency_hz, 1), f"{name}-heard.wav"
        phone = fleet.add_phone(name, lte=lab.add_lte(), start=False)
        options = [f"--input={tone}", "--loop", f"--output={tmp_path / output}", "--deadline=300"]
        phone.start_command("call", "dispatch", *options).wait_for_event("call_connected")
        return tmp_path / output

    return start_call


def test_gstreamer_talks_to_each_call_alone(dispatch, call_dispatch, tmp_path):
    up = dispatch.start_command(
        "up", "--rtp-bridge=127.0.0.1:5004=127.0.0.1:5006", "--allow-caller=crew-*"
    )
    up.wait_for_event("registered")
    consoles = [  # The ports, the console's and the phone's tone, and the console's encoding.
        (5004, 5006, 400, 700, "channels=2 ! opusenc frame-size=60 bitrate=256000"),
        (5008, 5010, 1000, 1300, "channels=1,rate=16000 ! opusenc frame-size=10 dtx=true"),
    ]
    recordings = []
    for listen_port, forward_port, console_hz, phone_hz, encoding in consoles:
        sink = f"udpsink host=127.0.0.1 port={listen_port} async=false"
        pipeline = f"""
            rtpbin name=rtp audiotestsrc is-live=true freq={console_hz} volume=0.3
            ! audio/x-raw,{encoding} ! rtpopuspay mtu=4000 ! rtp.send_rtp_sink_0
            rtp.send_rtp_src_0 ! {sink} rtp.send_rtcp_src_0 ! {sink} sync=false
            udpsrc address=127.0.0.1 port={forward_port}
            ! application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000,payload=111
            ! rtpjitterbuffer ! rtpopusdepay ! opusdec ! audioconvert ! wavenc
            ! filesink async=false location={tmp_path}/{forward_port}.wav"""
        dispatch.start_process("gst-launch-1.0", "-q", *shlex.split(pipeline))
        recordings.append((call_dispatch(f"crew-{phone_hz}", phone_hz), console_hz))
        recordings.append((tmp_path / f"{forward_port}.wav", phone_hz))
        wait_until(lambda: 2 * len(up.get_events("rtp_stream")) == len(recordings), "the stream")

    for path, frequency_hz in recordings:
        wait_for_tone(path, frequency_hz)
        for other_hz in {400, 700, 1000, 1300} - {frequency_hz}:
            assert measure_tone_duration_s(path, other_hz) == 0
    assert [(event["peer"], event["forward"]) for event in up.get_events("rtp_stream")] == [
        ("crew-700", "127.0.0.1:5006"),
        ("crew-1300", "127.0.0.1:5010"),
    ]
    assert up.get_events("warning") == []


def test_ffmpeg_calls_a_group_and_hears_its_mix(lab, fleet, dispatch, tmp_path):
    frequencies_hz = {"alice": 700, "bob": 1300}
    for name, frequency_hz in frequencies_hz.items():
        tone = write_tone(tmp_path / f"{name}.wav", frequency_hz, 1)
        options = [f"--input={tone}", "--loop", f"--record-dir={tmp_path / name}"]
        phone = fleet.add_phone(name, lte=lab.add_lte(), start=False)
        phone.start_command("up", *options, "--allow-caller=dispatch").wait_for_event("registered")
    bridge = "--rtp-bridge=127.0.0.1:5004=127.0.0.1:5006"
    call = dispatch.start_command("call", *frequencies_hz, bridge, "--deadline=300")
    (tmp_path / "call.sdp").write_text(
        f"{SDP}m=audio 5006 RTP/AVP 111\na=rtpmap:111 opus/48000/2\n"
    )
    tone = write_tone(tmp_path / "tone.wav", 400, TIMEOUT_S, sample_rate=8000)
    for arguments in (
        f"-re -i {tone} -c:a libopus -f rtp rtp://127.0.0.1:5004",
        f"-protocol_whitelist file,udp,rtp -i {tmp_path}/call.sdp {tmp_path}/mix.wav",
    ):
        dispatch.start_process("ffmpeg", "-nostdin", *shlex.split(arguments))
    for name, frequency_hz in frequencies_hz.items():
        wait_for_tone(tmp_path / "mix.wav", frequency_hz)
        wait_for_tone(tmp_path / name / "dispatch-1.wav", 400)
    assert call.get_events("warning") == []


def test_sip_phone_talks_to_a_call(dispatch, call_dispatch, tmp_path):
    ip = dispatch.wired.ipv4  # baresip uses no loopback address.
    bridge_options = [f"--rtp-bridge={ip}:5004={ip}:6000", "--rtp-payload-type=96"]
    up = dispatch.start_command("up", *bridge_options, "--allow-caller=alice")
    up.wait_for_event("registered")
    answerer_path = Path(__file__).with_name("sip_answerer.py")
    answerer = dispatch.start_process(sys.executable, answerer_path, ip, 5070, 5004)
    answerer.wait_for_event("ready")
    tone = write_tone(tmp_path / "tone.wav", 400, TIMEOUT_S, channel_count=2)
    modules = ["opus", "aufile", "aubridge", "sndfile"]
    (tmp_path / "accounts").write_text(f"<sip:desk@{ip}>;regint=0\n")
    (tmp_path / "config").write_text(
        f"sip_listen {ip}:5062\nnet_interface {ip}\nrtp_ports 6000-6001\nrtcp_mux yes\n"
        f"audio_source aufile,{tone}\naudio_player aubridge,unused\nsnd_path {tmp_path}\n"
        "module_path /usr/lib/baresip/modules\n"
        + "".join(f"module {name}.so\n" for name in modules)
        + "module_app account.so\nmodule_app menu.so\n"
    )
    recording = call_dispatch("alice", 700)
    phone = dispatch.start_process("baresip", "-f", tmp_path, "-e", f"/dial sip:alice@{ip}:5070")
    answerer.wait_for_event("ACK")
    wait_for_tone(recording, 400)
    (heard,) = wait_until(lambda: list(tmp_path.glob("*-dec.wav")), "baresip's recording")
    wait_until(lambda: heard.stat().st_size > 600_000, "3 s of that recording", TIMEOUT_S)
    phone.terminate()
    assert measure_tone_duration_s(heard, 700) >= 1
    assert up.get_events("warning") == []
