"""The voice checker must fail a transport with a planted bug, and pass a correct one."""

import sys

import pytest

from lab import Stream, VoiceProbe
from lab.stream_report import FrameRecord, check_stream

FORWARDER_PROGRAM = """
import itertools, socket, sys, time
bug = sys.argv[1]
bridge = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
bridge.bind(("127.0.0.1", 5000))
print('{"event": "ready"}', flush=True)
for index in itertools.count():
    frames = [bridge.recv(2000)]
    if bug == "gap" and 5 <= index < 25:
        frames = []
    elif index == 5 and bug == "duplicate":
        frames *= 2
    elif index == 5 and bug == "reordered":
        frames.insert(0, bridge.recv(2000))
    elif index == 5 and bug == "altered":
        frames = [frames[0][:-1] + b"x"]
    elif index == 5 and bug == "other_stream":
        frames.append(frames[0][:8] + b"\\xff" * 4 + frames[0][12:])
    elif index == 5 and bug in ("late", "stale"):
        time.sleep(0.12 if bug == "late" else 1.01)
    for frame in frames:
        bridge.sendto(frame, ("127.0.0.1", 5002))
"""


def measure_forwarder(lab, bug):
    host = lab.add_host("phone")
    host.start_process(sys.executable, "-c", FORWARDER_PROGRAM, bug).wait_for_event("ready")
    stream = Stream(VoiceProbe(host, 5001, 5000), VoiceProbe(host, 5002, 5003))
    stream.sender.start_talking()
    stream.wait_for_audio(frame_count=30)
    return stream.get_report()


def test_correct_forwarder_has_no_violation(lab):
    assert measure_forwarder(lab, "none").get_violations() == {}


@pytest.mark.parametrize(
    ("bug", "violation"),
    [
        ("duplicate", "duplicate"),
        ("reordered", "reordered"),
        ("altered", "misdelivered"),
        ("other_stream", "misdelivered"),
        ("late", "late"),
        ("stale", "stale"),
    ],
)
def test_planted_bug_is_a_violation(lab, bug, violation):
    assert violation in measure_forwarder(lab, bug).get_violations(include_late=True)


def test_planted_gap_is_measured(lab):
    assert measure_forwarder(lab, "gap").gap_ms >= 400


def test_gap_counts_lost_and_late_frames_within_the_interval():
    sent = [FrameRecord(index * 0.02, bytes([index])) for index in range(10)]
    delays_s = {0: 0.01, 1: 0.109, 3: 0.111, 5: 0.08, 6: 0.07, 8: 0.05, 9: 0.05}
    received = [FrameRecord(sent[i].time + delay, sent[i].data) for i, delay in delays_s.items()]
    report = check_stream(sent, received)
    assert (report.gap_ms, report.late_count, report.on_time_ratio) == (60, 1, 0.6)
    assert check_stream(sent, received, start_time=0.09).gap_ms == 20


def test_interval_without_frames_is_an_error():
    with pytest.raises(ValueError, match="no frame was sent"):
        check_stream([], [])
