"""Measures the CPU time of a dispatcher that listens to 50 group calls, all talking, on loopback.

The dispatcher is a Python program, so the figure includes the binding and an event loop.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

from lab.loopback import LoopbackPool

CHANNEL_COUNT = 50
SPEAKER_COUNT = 5
FRAME_INTERVAL_S = 0.02
WARM_UP_S = 3
MEASUREMENT_S = 10


def speak(other_member: str) -> None:
    import roamlink

    with roamlink.Endpoint() as endpoint:
        members = ["dispatcher", other_member]
        channels = [
            endpoint.open_group_call(members) for _ in range(CHANNEL_COUNT // SPEAKER_COUNT)
        ]
        while True:
            time.sleep(FRAME_INTERVAL_S - time.monotonic() % FRAME_INTERVAL_S)
            for channel in channels:
                channel.send_frame(bytes(80))


def listen() -> None:
    import roamlink

    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})

    def count_frames(endpoint: roamlink.Endpoint, duration_s: float) -> int:
        frame_count, end_time = 0, time.monotonic() + duration_s
        while time.monotonic() < end_time:
            if isinstance(event := endpoint.wait_event(0.1), roamlink.events.FrameReady):
                while endpoint.get_call(event.call).receive_frame():
                    frame_count += 1
        return frame_count

    with roamlink.Endpoint() as endpoint:
        count_frames(endpoint, WARM_UP_S)
        start_cpu_s = time.process_time()
        frame_count = count_frames(endpoint, MEASUREMENT_S)
        core_share = (time.process_time() - start_cpu_s) / MEASUREMENT_S
    frame_share = frame_count * FRAME_INTERVAL_S / MEASUREMENT_S / CHANNEL_COUNT
    print(f"{CHANNEL_COUNT} channels: {frame_share:.1%} of the frames, {core_share:.1%} of a core")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, LoopbackPool(Path(directory)) as pool:
        pool.start_servers()
        dispatcher = pool.add_device("dispatcher")
        speakers = [pool.add_device(f"speaker{index}") for index in range(SPEAKER_COUNT)]
        for index in range(SPEAKER_COUNT):
            pool.add_device(f"member{index}").start_up()
        command = [sys.executable, "-m", "bench.bindings.dispatcher_bench"]
        listener = dispatcher.start_application(*command, "listen")
        for index, speaker in enumerate(speakers):
            speaker.start_application(*command, "speak", f"member{index}")
        listener.wait_for_success(2 * (WARM_UP_S + MEASUREMENT_S))
        print(listener.read_stdout(), end="")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["listen"]:
            listen()
        case ["speak", member]:
            speak(member)
        case _:
            main()
