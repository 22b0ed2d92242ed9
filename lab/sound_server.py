"""Virtual sound cards for phones in a lab, and a click track that measures mouth-to-ear delay.

PulseAudio's null sinks run in real time. `roamlink` reaches them through ALSA, as on a real device.
"""

import time
from pathlib import Path

import numpy as np
import numpy.typing as npt

from lab.node import Host
from lab.process import Process, wait_until

SAMPLE_RATE = 48_000
CLICK_INTERVAL_S = 0.41
"""Above any plausible delay, and no multiple of a frame."""
CLICK_DURATION_S = 0.004
CLICK_FREQUENCY_HZ = 2000
CLICK_LEVEL = 0.8
DETECTION_LEVEL = 0.25
STREAM_OPTIONS = ["--raw", "--format=float32le", f"--rate={SAMPLE_RATE}"]

Samples = npt.NDArray[np.float32]


def create_click_track(duration_s: float) -> Samples:
    times = np.arange(round(duration_s * SAMPLE_RATE)) / SAMPLE_RATE
    is_click = times % CLICK_INTERVAL_S < CLICK_DURATION_S
    tone = CLICK_LEVEL * np.sin(2 * np.pi * CLICK_FREQUENCY_HZ * times)
    samples: Samples = (tone * is_click).astype(np.float32)
    return samples


def find_click_times(samples: Samples) -> list[float]:
    """Return the start of each loud burst, in seconds."""
    times = np.flatnonzero(np.abs(samples) > DETECTION_LEVEL) / SAMPLE_RATE
    return list(times[np.diff(times, prepend=-np.inf) > CLICK_INTERVAL_S / 4])


def match_clicks(spoken_times: list[float], heard_times: list[float]) -> list[float | None]:
    """Return each spoken click's delay in ms, or None if it was not heard before the next."""
    return [
        next(
            (
                1000 * (time - spoken)
                for time in heard_times
                if 0 < time - spoken < CLICK_INTERVAL_S
            ),
            None,
        )
        for spoken in spoken_times
    ]


class SoundServer:
    """One stereo card: the left channel is the talker's room, the right the listener's speaker.

    Both are recorded as one stream, so their sample positions share a clock.
    """

    def __init__(self, host: Host, directory: Path) -> None:
        self._host = host
        self._directory = directory
        socket_path = directory / "pulse.sock"
        (directory / "alsa.conf").write_text(
            "pcm.default { type null }\n"
            "pcm.microphone { type pulse; device microphone }\n"
            "pcm.speaker { type pulse; device speaker }\n"
        )
        self.environment = {
            "ALSA_CONFIG_PATH": str(directory / "alsa.conf"),
            "PULSE_SERVER": f"unix:{socket_path}",
            "PULSE_COOKIE": str(directory / "pulse-cookie"),
            "PULSE_RUNTIME_PATH": str(directory / "pulse"),
            "PULSE_STATE_PATH": str(directory / "pulse"),
        }
        """Gives a program the ALSA devices "microphone" and "speaker"."""
        remap = "channels=1 channel_map=mono remix=no master_channel_map"
        modules = [
            f"null-sink sink_name=card format=float32le rate={SAMPLE_RATE} norewinds=1",
            f"remap-sink sink_name=room master=card {remap}=front-left",
            f"remap-sink sink_name=speaker master=card {remap}=front-right",
            f"remap-source source_name=microphone master=card.monitor {remap}=front-left",
            f"native-protocol-unix auth-anonymous=1 socket={socket_path}",
        ]
        options = ["-n", "--exit-idle-time=-1", "--disable-shm", "--use-pid-file=no"]
        socket_path.unlink(missing_ok=True)
        self.process = self._start_program(
            "pulseaudio", *options, *(f"--load=module-{module}" for module in modules)
        )
        wait_until(socket_path.exists, "the sound server")

    def add_null_sink(self, name: str) -> None:
        """Add a sink that is not recorded. The source `name`.monitor gives what it plays."""
        options = [f"sink_name={name}", f"rate={SAMPLE_RATE}", "norewinds=1"]
        self._start_program("pactl", "load-module", "module-null-sink", *options).wait_for_success()

    def start_clicks(self, duration_s: float) -> float:
        """Start to record, and to play a click track into the room. Return the time."""
        create_click_track(duration_s).tofile(self._directory / "clicks.raw")
        self._recorder = self._start_program(
            "parec", *STREAM_OPTIONS, "--channels=2", "--device=card.monitor",
            self._directory / "card.raw",
        )  # fmt: skip
        self._player = self._start_program(
            "pacat", *STREAM_OPTIONS, "--channels=1", "--device=room",
            self._directory / "clicks.raw",
        )  # fmt: skip
        return time.monotonic()

    def measure_delays_ms(self) -> list[float | None]:
        """Wait for the end of the click track, and return the result of `match_clicks`."""
        self._player.wait_for_success()
        time.sleep(2 * CLICK_INTERVAL_S)
        self._recorder.terminate()
        samples = np.fromfile(self._directory / "card.raw", np.float32)
        return match_clicks(find_click_times(samples[0::2]), find_click_times(samples[1::2]))

    def _start_program(self, *arguments: object) -> Process:
        assignments = [f"{name}={value}" for name, value in self.environment.items()]
        return self._host.start_process("env", *assignments, *arguments)
