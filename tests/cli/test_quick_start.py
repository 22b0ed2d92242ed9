"""Runs the commands of docs/quick-start.md, on free ports."""

import re
from pathlib import Path

from lab.loopback import find_free_ports

PAGE_PATH = Path(__file__).resolve().parents[2] / "docs" / "quick-start.md"


def test_quick_start_sends_a_file_and_records_a_call(stopped_pool, build_directory, tmp_path):
    script = "".join(re.findall(r"```sh\n(.*?)```", PAGE_PATH.read_text(), re.DOTALL))
    script = re.sub(r":74\d0", lambda _: f":{find_free_ports(4)}", script)
    script = script.replace("$PWD/build", str(build_directory))
    # The trap ends the background jobs if a command fails.
    script = f"trap 'kill $(jobs -p) || true; wait' EXIT\n{script}"
    shell = stopped_pool.start_process("env", f"TMPDIR={tmp_path}", "bash", "-ec", script)
    shell.wait_for_success(120)
    (recording,) = tmp_path.glob("tmp.*/calls/alice-1.wav")
    assert recording.stat().st_size > 48_000
