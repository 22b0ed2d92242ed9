"""The library rejects a transfer to its own device, as `open_call` and `roamlink send` do."""

import json
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("method", ["send_file", "open_stream"])
def test_transfer_to_own_device_is_rejected(alice, tmp_path, method):
    source = tmp_path / "report.txt"
    source.write_text("The north bridge is closed.")
    application = alice.start_application(
        sys.executable, Path(__file__).with_name("files_application.py"), "{}"
    )
    application.wait_for_event("Registered")
    arguments = ["alice", str(source) if method == "send_file" else source.name]
    request = {"transfer": None, "method": method, "arguments": arguments}
    application.write_stdin(json.dumps(request).encode() + b"\n")

    assert "is this device" in application.wait_for_event("reply").get("error", "")
