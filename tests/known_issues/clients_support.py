"""Helpers for the tests of the command line and the bindings."""

import subprocess
import sys
import textwrap
from pathlib import Path

import numpy as np

from lab.loopback import BINDING_ENVIRONMENT
from lab.sandbox import BUILD_DIRECTORY

TEST_DIRECTORY = Path(__file__).resolve().parent
SAMPLE_RATE = 48_000
BLOCKS_PER_SECOND = 50
TONE_AMPLITUDE = 0.2


def add_phones(lab, fleet, *names):
    """Enroll phones on one Wi-Fi network, and start no program on them."""
    wifi = lab.add_wifi()
    return [fleet.add_phone(name, wifi=wifi, start=False) for name in names]


def start_up(phone, *options):
    """Start `roamlink up` with only `options`, and wait for its registration."""
    process = phone.start_command("up", *options)
    process.wait_for_event("registered")
    return process


def start_python(phone, source, *arguments):
    """Run `source` with the Python binding as `phone`. Its `report_event` prints a JSON event."""
    prelude = (
        "import json, os, sys, time, roamlink\n"
        "from roamlink import events\n"
        "def report_event(name, **fields):\n"
        "    print(json.dumps({'event': name, **fields}), flush=True)\n"
    )
    environment = BINDING_ENVIRONMENT | {"ROAMLINK_STATE_DIR": phone.state_directory}
    assignments = [f"{name}={value}" for name, value in environment.items()]
    program = prelude + textwrap.dedent(source)
    return phone.start_process("env", *assignments, sys.executable, "-B", "-c", program, *arguments)


def compile_program(name, output_directory):
    """Compile `name`.cc of this directory against libroamlink.so, and return the program's path."""
    program = output_directory / name
    library_directory = BUILD_DIRECTORY / "lib"
    options = [f"-I{TEST_DIRECTORY.parents[1] / 'include'}", f"-L{library_directory}", "-lroamlink"]
    command = ["c++", "-std=c++20", TEST_DIRECTORY / f"{name}.cc", *options, "-o", program]
    subprocess.run([*command, f"-Wl,-rpath,{library_directory}"], check=True)
    return program


def write_tone(path, frequency_hz, duration_s):
    effects = ["synth", duration_s, "sine", frequency_hz, "vol", TONE_AMPLITUDE]
    arguments = ["-r", SAMPLE_RATE, "-c", 1, "-b", 16, path, *effects]
    subprocess.run(["sox", "-V1", "-n", *map(str, arguments)], check=True)
    return path


def read_samples(path):
    command = ["ffmpeg", "-v", "quiet", "-i", path, "-f", "f32le", "-ac", "1", "-ar"]
    result = subprocess.run([*command, str(SAMPLE_RATE), "-"], capture_output=True, check=False)
    return np.frombuffer(result.stdout, np.float32)


def measure_amplitudes(path, frequency_hz):
    """Return the amplitude of `frequency_hz`, a multiple of 50, in each 20 ms block of `path`."""
    block_size = SAMPLE_RATE // BLOCKS_PER_SECOND
    samples = read_samples(path)
    blocks = samples[: len(samples) // block_size * block_size].reshape(-1, block_size)
    return np.abs(np.fft.rfft(blocks)[:, frequency_hz // BLOCKS_PER_SECOND]) * 2 / block_size


def measure_tone_duration_s(path, frequency_hz):
    amplitudes = measure_amplitudes(path, frequency_hz)
    return np.count_nonzero(amplitudes > TONE_AMPLITUDE / 2) / BLOCKS_PER_SECOND
