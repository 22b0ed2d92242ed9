"""Test tones, and their analysis."""

import subprocess

import numpy as np

SAMPLE_RATE = 48_000


def write_tone(path, frequency_hz, duration_s, sample_rate=SAMPLE_RATE, channel_count=1):
    options = ["-r", sample_rate, "-c", channel_count, "-b", 16]
    effects = ["synth", duration_s, "sine", frequency_hz, "vol", 0.3]
    subprocess.run(["sox", "-V1", "-n", *map(str, [*options, path, *effects])], check=True)
    return path


def read_samples(path):
    command = ["sox", "-V1", path, "-t", "f32", "-c", "1", "-r", str(SAMPLE_RATE), "-"]
    return np.frombuffer(subprocess.check_output(command), np.float32)


def measure_amplitudes(path, frequency_hz):
    """Return the amplitude of `frequency_hz`, a multiple of 50, in each 20 ms of `path`."""
    block_size = SAMPLE_RATE // 50
    samples = read_samples(path)
    blocks = samples[: len(samples) // block_size * block_size].reshape(-1, block_size)
    return np.abs(np.fft.rfft(blocks)[:, frequency_hz // 50]) * 2 / block_size


def measure_tone_duration_s(path, frequency_hz):
    """Return for how long `path` has `frequency_hz` at half a tone's level."""
    return np.count_nonzero(measure_amplitudes(path, frequency_hz) > 0.15) / 50
