"""Push-to-talk with PulseAudio or PipeWire. Enter starts and ends a talkspurt; Ctrl-D quits.

With device names as arguments, it opens a channel. It also joins each one that it is invited to.
"""

import os
import select
import sys
from subprocess import PIPE, Popen

import roamlink
from roamlink import audio, events

FORMAT = ["--raw", "--format=s16ne", "--rate=48000", "--channels=1", "--latency-msec=20"]
with (
    roamlink.Endpoint() as endpoint,
    Popen(["parec", *FORMAT], stdout=PIPE) as microphone,
    Popen(["pacat", *FORMAT], stdin=PIPE, bufsize=0, pipesize=4096) as speaker,
):
    assert microphone.stdout
    assert speaker.stdin
    os.set_blocking(speaker.stdin.fileno(), False)  # A backlog would delay the rest of the call.
    session, is_talking = audio.AudioSession(endpoint), False
    if sys.argv[1:]:
        session.add_call(endpoint.open_group_call(sys.argv[1:], **audio.CALL_OPTIONS))
    while samples := microphone.stdout.read(480 * audio.SAMPLE_SIZE):  # 10 ms
        if select.select([sys.stdin], [], [], 0)[0]:
            if not os.read(sys.stdin.fileno(), 1024):
                break
            is_talking = not is_talking
            session.end_talkspurt()
        if is_talking:
            session.write_samples(samples)
        speaker.stdin.write(session.read_samples(480))
        match endpoint.poll_event():
            case events.IncomingCall(call=call):
                session.add_call(endpoint.get_call(call))
            case events.GroupMember(peer=peer, can_hear=True):
                print(f"{peer} can hear you", flush=True)
