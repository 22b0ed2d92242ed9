"""An application at one end of a stream, which may be killed and started again at any time.

stream_application.py write SOURCE_PATH
stream_application.py read OUTPUT_PATH [MAX_OFFSET]
"""

import json
import os
import sys
from dataclasses import asdict
from pathlib import Path

import roamlink
from roamlink import events

CHUNK_SIZE = 300_000


def iterate_events(endpoint):
    while event := endpoint.wait_event():
        fields = {name: value for name, value in asdict(event).items() if name != "data"}
        print(json.dumps({"event": type(event).__name__, **fields}), flush=True)
        yield event


def write_stream(endpoint, source_path):
    content = Path(source_path).read_bytes()
    stream = endpoint.open_stream("bob", "sensor log")
    offset = None
    for event in iterate_events(endpoint):
        if isinstance(event, events.TransferCompleted):
            return
        if not isinstance(event, events.StreamWritable):
            continue
        offset = event.offset_bytes if offset is None else offset
        while offset < len(content) and (
            size := stream.write_stream(offset, content[offset : offset + CHUNK_SIZE])
        ):
            offset += size
        if offset == len(content):
            stream.finish_stream()


def read_stream(endpoint, output_path, max_offset="inf"):
    with Path(output_path).open("ab", buffering=0) as output:
        for event in iterate_events(endpoint):
            if isinstance(event, events.StreamData):
                assert event.offset_bytes == output.tell()
                output.write(event.data)
                if event.is_end:
                    os.fsync(output.fileno())
                    endpoint.get_transfer(event.transfer).confirm()
                    continue
            elif not isinstance(event, events.IncomingStream):
                continue
            if output.tell() < float(max_offset):
                endpoint.get_transfer(event.transfer).read_stream(output.tell(), CHUNK_SIZE)


if __name__ == "__main__":
    with roamlink.Endpoint(accepts_streams=True) as opened_endpoint:
        {"write": write_stream, "read": read_stream}[sys.argv[1]](opened_endpoint, *sys.argv[2:])
