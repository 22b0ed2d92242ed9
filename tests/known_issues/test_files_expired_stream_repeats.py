"""A stream whose expiry passes between its delivery and the receiver's answer arrives once."""

import base64
import json
import sys
import time
from pathlib import Path

from lab import wait_until

CONTENTS = b"The north bridge is closed."
STREAM_APPLICATION = Path(__file__).parents[1] / "transfer" / "stream_application.py"


def start_reader(device, output_path):
    reader = device.start_application(sys.executable, STREAM_APPLICATION, "read", output_path)
    reader.wait_for_event("Registered")
    return reader


def send_request(application, transfer, method, *arguments):
    request = {"transfer": transfer, "method": method, "arguments": arguments}
    application.write_stdin(json.dumps(request).encode() + b"\n")


def test_stream_arrives_once_after_an_unreported_delivery(alice, bob, tmp_path):
    first_output, second_output = tmp_path / "first", tmp_path / "second"
    reader = start_reader(bob, first_output)
    writer = alice.start_application(
        sys.executable, Path(__file__).with_name("files_application.py"), "{}"
    )
    send_request(writer, None, "open_stream", "bob", "sensor log")
    stream = writer.wait_for_event("StreamWritable")["transfer"]
    send_request(writer, stream, "write_stream", 0, base64.b64encode(CONTENTS).decode())
    wait_until(lambda: first_output.read_bytes() == CONTENTS, "the bytes of the stream")
    # The end of the stream stays in the reader's socket until the writer is killed.
    reader.pause()
    send_request(writer, stream, "finish_stream")
    time.sleep(1)
    writer.kill()
    reader.resume()
    wait_until(lambda: any(event.get("is_end") for event in reader.events), "the end")
    time.sleep(1)
    reader.kill()

    up = alice.start_up("--partial-expiry=0.001")
    time.sleep(5)  # The expiry is 3.6 s.
    up.terminate()

    start_reader(bob, second_output)
    writer = alice.start_application(sys.executable, STREAM_APPLICATION, "write", first_output)
    writer.wait_for_event("TransferCompleted")
    time.sleep(2)
    assert second_output.read_bytes() == b""
    assert up.get_events("transfer_failed") == []
