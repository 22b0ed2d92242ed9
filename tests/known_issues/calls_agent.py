"""An application of the Python binding that `calls_support.Agent` controls.

It reads one JSON command per line on stdin, and writes each event and frame as a JSON line.
Times are on the lab's clock: the device's monotonic clock minus `clock_offset_s`.
"""

import dataclasses
import json
import struct
import sys
import threading
import time

import roamlink

FRAME_HEADER = struct.Struct("!dQ")
state_directory, clock_offset_s = sys.argv[1], float(sys.argv[2])
endpoint = roamlink.Endpoint(state_directory, **json.loads(sys.argv[3]))
output_lock = threading.Lock()
stop_flags = {}
next_indices = {}


def get_time():
    return time.monotonic() - clock_offset_s


def write_event(event_name, **fields):
    line = json.dumps({"event": event_name, "time": get_time(), **fields}, default=str)
    with output_lock:
        print(line, flush=True)


def receive_frames(call_id):
    while True:
        # The time precedes the library's deadline check, so a stall cannot overstate `delay_ms`.
        request_time = get_time()
        frame = endpoint.get_call(call_id).receive_frame()
        if frame is None:
            return
        submit_time, index = FRAME_HEADER.unpack_from(frame.payload)
        write_event(
            "received",
            call=call_id,
            index=index,
            sequence=frame.sequence,
            delay_ms=(request_time - submit_time) * 1000,
            request_time=request_time,
            age_ms=frame.age_s * 1000,
            is_fallback=frame.is_fallback,
        )


def forward_events():
    try:
        while event := endpoint.wait_event():
            if isinstance(event, roamlink.events.FrameReady):
                receive_frames(event.call)
            else:
                write_event(type(event).__name__, **dataclasses.asdict(event))
    except roamlink.RoamlinkError:
        return


def send_frames(
    call_id,
    stop_flag,
    size=80,
    intervals_s=(0.02,),
    frame_count=None,
    age_s=0,
    fallback_size=0,
    marks_end=False,
    logs_frames=True,
):
    """`size` 0 selects the size from the target bitrate."""
    call = endpoint.get_call(call_id)
    due_time, sent_count = time.monotonic(), 0
    while not stop_flag.is_set() and sent_count != frame_count:
        index = next_indices.get(call_id, 0)
        try:
            bitrate = call.get_target_bitrate()
            submit_time = get_time() - age_s
            header = FRAME_HEADER.pack(submit_time, index)
            call.send_frame(
                header.ljust(size or bitrate // 400, b"\0"),
                age_s=age_s,
                ends_talkspurt=marks_end and sent_count + 1 == frame_count,
                fallback_payload=header.ljust(fallback_size, b"\0") * bool(fallback_size),
            )
            next_indices[call_id] = index + 1
            if logs_frames:
                write_event(
                    "sent", call=call_id, index=index, submit_time=submit_time, bitrate=bitrate
                )
        except roamlink.RoamlinkError as error:
            write_event("send_failed", call=call_id, message=str(error))
            if error.status == roamlink.Status.CLOSED:
                return
        due_time += intervals_s[sent_count % len(intervals_s)]
        sent_count += 1
        time.sleep(max(0, due_time - time.monotonic()))


def start_talking(call, **options):
    stop_flags[call] = threading.Event()
    threading.Thread(
        target=send_frames, args=(call, stop_flags[call]), kwargs=options, daemon=True
    ).start()


def open_call(peer, talk=None, **options):
    call_id = endpoint.open_call(peer, **options).id
    if talk is not None:
        start_talking(call_id, **talk)
    return call_id


def update_time_reference(error_s):
    while True:
        endpoint.set_time_reference(time.time() + error_s, 0.002)
        time.sleep(1)


def start_time_reference(error_s=0):
    endpoint.set_time_reference(time.time() + error_s, 0.002)
    threading.Thread(target=update_time_reference, args=(error_s,), daemon=True).start()


COMMANDS = {
    "start_time_reference": start_time_reference,
    "open_call": open_call,
    "start_talking": start_talking,
    "stop_talking": lambda call: stop_flags[call].set(),
    "close_call": lambda call: endpoint.get_call(call).close(),
    "decline_call": lambda call: endpoint.get_call(call).decline(),
    "set_deadline": lambda call, deadline_s: endpoint.get_call(call).set_deadline(deadline_s),
    "get_stats": lambda call: dataclasses.asdict(endpoint.get_call(call).get_stats()),
    "list_paths": lambda peer: [dataclasses.asdict(path) for path in endpoint.list_paths(peer)],
    "send_file": lambda peer, path: endpoint.send_file(peer, path).id,
    "close_endpoint": endpoint.close,
}

sys.setswitchinterval(0.0005)
threading.Thread(target=forward_events, daemon=True).start()
write_event("ready")
for input_line in sys.stdin:
    request = json.loads(input_line)
    try:
        write_event(
            "result", id=request["id"], value=COMMANDS[request["name"]](**request["arguments"])
        )
    except roamlink.RoamlinkError as command_error:
        write_event("result", id=request["id"], error=str(command_error))
