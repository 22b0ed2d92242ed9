"""The received audio and the timeline page."""

import array
import json
import re
import wave

from lab.speech import FRAME_SAMPLE_COUNT, write_received_audio, write_speech_payloads
from lab.stream_report import FrameOutcome
from lab.timeline import Timeline, write_timeline
from lab.voice import PAYLOAD_SIZE, RTP_HEADER_SIZE


def test_received_audio_has_only_the_frames_that_were_on_time(tmp_path):
    write_speech_payloads("The north bridge is closed.", "en-us", tmp_path / "payloads")
    payloads = (tmp_path / "payloads").read_bytes()

    def get_peak_amplitude(delay_ms):
        frames = [
            FrameOutcome(0, bytes(RTP_HEADER_SIZE) + payloads[i : i + PAYLOAD_SIZE], delay_ms)
            for i in range(0, len(payloads), PAYLOAD_SIZE)
        ]
        write_received_audio(frames, tmp_path / "audio.wav")
        with wave.open(str(tmp_path / "audio.wav")) as file:
            assert file.getnframes() == len(frames) * FRAME_SAMPLE_COUNT
            return max(array.array("h", file.readframes(file.getnframes())))

    assert get_peak_amplitude(delay_ms=30) > 5000
    assert get_peak_amplitude(delay_ms=111) == 0


def test_timeline_keeps_markup_in_labels_as_text(tmp_path):
    title = "</script><b>crew"
    write_timeline(Timeline(title, 0, 1, []), tmp_path / "page.html")
    page = (tmp_path / "page.html").read_text()
    assert json.loads(re.search(r'application/json">(.*?)</script>', page)[1])["title"] == title
