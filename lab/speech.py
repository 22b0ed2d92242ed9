"""Synthesizes speech for voice probes, and turns what they received back into audio."""

import ctypes
import subprocess
import wave
from collections.abc import Iterable
from pathlib import Path

from lab.errors import LabError
from lab.stream_report import FRAME_INTERVAL_MS, FrameOutcome
from lab.voice import PAYLOAD_SIZE, RTP_HEADER_SIZE

SAMPLE_RATE = 16_000
SAMPLE_SIZE = 2
FRAME_SAMPLE_COUNT = SAMPLE_RATE * FRAME_INTERVAL_MS // 1000
FRAME_PCM_SIZE = FRAME_SAMPLE_COUNT * SAMPLE_SIZE
# From opus_defines.h.
OPUS_APPLICATION_VOIP = 2048
OPUS_SET_BITRATE_REQUEST = 4002
OPUS_SET_VBR_REQUEST = 4006

_opus = ctypes.CDLL("libopus.so.0")


def _check_result(result: int) -> None:
    if result < 0:
        raise LabError(f"libopus returned error {result}")


def write_speech_payloads(text: str, voice: str, path: Path) -> None:
    """Write `text`, spoken by an espeak-ng `voice`, as constant-size Opus packets."""
    speech = subprocess.check_output(["espeak-ng", "--stdout", "-v", voice], input=text.encode())
    samples = subprocess.check_output(
        ["sox", "-V1", "-t", "wav", "-", "-t", "s16", "-r", str(SAMPLE_RATE), "-"], input=speech
    )
    encoder = ctypes.create_string_buffer(_opus.opus_encoder_get_size(1))
    bitrate = PAYLOAD_SIZE * 8 * 1000 // FRAME_INTERVAL_MS
    _check_result(_opus.opus_encoder_init(encoder, SAMPLE_RATE, 1, OPUS_APPLICATION_VOIP))
    _check_result(_opus.opus_encoder_ctl(encoder, OPUS_SET_BITRATE_REQUEST, bitrate))
    _check_result(_opus.opus_encoder_ctl(encoder, OPUS_SET_VBR_REQUEST, 0))
    packet = ctypes.create_string_buffer(PAYLOAD_SIZE)
    with path.open("wb") as file:
        for offset in range(0, len(samples), FRAME_PCM_SIZE):
            pcm = samples[offset : offset + FRAME_PCM_SIZE].ljust(FRAME_PCM_SIZE, b"\0")
            _check_result(_opus.opus_encode(encoder, pcm, FRAME_SAMPLE_COUNT, packet, PAYLOAD_SIZE))
            file.write(packet.raw)


def write_received_audio(frames: Iterable[FrameOutcome], path: Path) -> None:
    """Write a WAV file of what a listener hears. Opus conceals each frame that was not on time."""
    decoder = ctypes.create_string_buffer(_opus.opus_decoder_get_size(1))
    _check_result(_opus.opus_decoder_init(decoder, SAMPLE_RATE, 1))
    pcm = ctypes.create_string_buffer(FRAME_PCM_SIZE)
    with wave.open(str(path), "wb") as file:
        file.setparams((1, SAMPLE_SIZE, SAMPLE_RATE, 0, "NONE", ""))
        for frame in frames:
            packet = frame.data[RTP_HEADER_SIZE:] if frame.is_on_time else None
            size = PAYLOAD_SIZE if packet else 0
            _check_result(_opus.opus_decode(decoder, packet, size, pcm, FRAME_SAMPLE_COUNT, 0))
            file.writeframes(pcm.raw)
