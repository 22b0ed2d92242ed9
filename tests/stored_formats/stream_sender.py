"""Opens the stream "log" to bob without any link, and prints how many of its bytes are stored.

With an argument, it first appends that text.
"""

import json
import sys

import roamlink
from roamlink import events

with roamlink.Endpoint(discovers_links=False) as endpoint:
    stream = endpoint.open_stream("bob", "log")
    unwritten = "".join(sys.argv[1:]).encode()
    while True:
        event = endpoint.wait_event()
        if isinstance(event, events.StreamWritable):
            if not unwritten:
                print(json.dumps({"event": "stored", "size_bytes": event.offset_bytes}))
                break
            unwritten = unwritten[stream.write_stream(event.offset_bytes, unwritten) :]
