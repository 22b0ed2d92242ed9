"""A push-to-talk channel whose frames are lines of text instead of audio.

With device names as arguments, it opens the channel; without, it joins the first one that it is
invited to. Each line of the standard input is one talkspurt.
"""

import io
import select
import sys

import roamlink
from roamlink import events

keyboard = io.FileIO(sys.stdin.fileno())  # Unbuffered, so that `select` sees every line.
with roamlink.Endpoint() as endpoint:
    channel = endpoint.open_group_call(sys.argv[1:], deadline_s=1) if sys.argv[1:] else None
    while True:
        if keyboard in select.select([endpoint, keyboard], [], [])[0]:
            if not (line := keyboard.readline()):
                break
            if channel:
                channel.send_frame(line.rstrip(), ends_talkspurt=True)
        match endpoint.wait_event(0):
            case events.IncomingCall(call=call, is_group=True) if not channel:
                channel = endpoint.get_group_call(call)
            case events.IncomingCall(call=call):
                endpoint.get_call(call).decline()
            case events.GroupMember(peer=peer, can_hear=True):
                print(f"{peer} can hear you", flush=True)
            case events.FrameReady(call=call):
                while frame := endpoint.get_call(call).receive_frame():
                    print(f"{frame.speaker}: {frame.payload.decode(errors='replace')}", flush=True)
            case events.CallClosed(call=call) if channel and call == channel.id:
                break
