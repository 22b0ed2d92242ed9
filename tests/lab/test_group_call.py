"""Group calls through real relays, whose threads and servers pass the copies to each other."""

import time

from lab import Fleet, Nat

MEASUREMENT_S = 3
FRAMES_PER_S = 50
PAIRWISE_PACKET_SIZE = 154


def test_speaker_sends_one_copy_and_listeners_survive_each_relay(lab):
    fleet = Fleet(lab)
    for server in fleet.servers:
        server.start("--relay-threads=3")
    speaker, *listeners = (
        fleet.add_phone(f"phone{index}", lte=lab.add_lte(Nat.SYMMETRIC)) for index in range(7)
    )
    streams = speaker.start_group_call(listeners, speakers=[speaker])
    for stream in streams:
        stream.wait_for_audio()

    start_time, start_bytes = time.monotonic(), speaker.lte.get_counters().sent_bytes
    time.sleep(MEASUREMENT_S)
    sent_bytes = speaker.lte.get_counters().sent_bytes - start_bytes
    frame_size = sent_bytes / (time.monotonic() - start_time) / FRAMES_PER_S
    print(f"{frame_size:.0f} bytes per frame")
    assert frame_size < len(listeners) * PAIRWISE_PACKET_SIZE / 2

    for server in fleet.servers:
        server.process.kill()
        for stream in streams:
            stream.wait_for_audio()
        server.start("--relay-threads=3")
    for stream in streams:
        assert not stream.get_report().get_violations()
