"""An application on the Python binding that a test controls through stdin.

The argument is a JSON object of `Endpoint` options. Each line of stdin is a JSON request
{"method", "arguments", "transfer"}, which gets one "reply" event. Each event of the library
is printed as a JSON object. Bytes are base64 strings.
"""

import base64
import dataclasses
import json
import sys
import threading

import roamlink

output_lock = threading.Lock()


def encode_value(value):
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, roamlink.Transfer):
        return value.id
    return dataclasses.asdict(value)


def print_event(name, fields):
    with output_lock:
        print(json.dumps({"event": name, **fields}, default=encode_value), flush=True)


def forward_events(endpoint):
    try:
        while event := endpoint.wait_event():
            print_event(type(event).__name__, dataclasses.asdict(event))
    except roamlink.RoamlinkError:
        return


def main():
    with roamlink.Endpoint(**json.loads(sys.argv[1])) as endpoint:
        print_event("opened", {})
        threading.Thread(target=forward_events, args=(endpoint,), daemon=True).start()
        for request in map(json.loads, sys.stdin):
            transfer, arguments = request["transfer"], request["arguments"]
            target = endpoint if transfer is None else endpoint.get_transfer(transfer)
            if request["method"] == "write_stream":
                arguments[1] = base64.b64decode(arguments[1])
            try:
                print_event("reply", {"value": getattr(target, request["method"])(*arguments)})
            except roamlink.RoamlinkError as error:
                print_event("reply", {"error": f"{error.status.name}: {error}"})


main()
