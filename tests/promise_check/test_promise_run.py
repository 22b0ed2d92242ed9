"""Short seeded runs of the real programs under faults."""

import json
import subprocess
import sys
from pathlib import Path

from promise_check.checker import check_history
from promise_check.deployment import Machine
from promise_check.history import FaultKind
from promise_check.journal import JOURNAL_FILE_NAME, read_journal
from promise_check.merge import merge_recordings
from promise_check.plan import Plan
from promise_check.recorder import record_machine

EXPECTED_CHECKS = (
    "p1.control_packets_to_unleased",
    "p1.removed_member",
    "p2.bitrate_in_range",
    "p2.frames_delivered",
    "p3.exactly_once",
    "p3.stream_content",
    "p4.acknowledged_is_visible",
    "p5.hold",
)

# Two "machines" on the loopback interface of a private network namespace. The second one's
# recorder is killed once its clients run, which ends its whole lab as a power loss would.
TWO_MACHINE_SCRIPT = """
    ip link set lo up
    start_time=$(($(date +%s) + 10))
    record() {
        exec "$PYTHON" -m promise_check record "$DIRECTORY/fleet" --machine-index "$1" \
            --start-at $start_time --disk-directory "$DIRECTORY/disk$1" \
            --output-directory "$DIRECTORY"
    }
    record 0 & first=$!
    record 1 & second=$!
    until grep -qs transfer_completed "$DIRECTORY/machine1-start0/journal.jsonl"; do
        kill -0 $second
        sleep 0.1
    done
    kill -KILL $second
    sleep 1
    record 1 & wait $!
    wait $first
"""


def assert_promises_kept(history):
    verdict = check_history(history)
    assert [check for check in EXPECTED_CHECKS if not verdict.counts[check]] == []
    # Time bounds need an idle machine; `python3 -m promise_check` judges them.
    assert [finding for finding in verdict.violations if not finding.is_time_bound] == []


def remove_last_timed_records(recording, duration_s):
    """Emulate a recorder that was killed while it lagged `duration_s` behind its programs."""
    records = list(read_journal(recording))
    start_time = max(record["time"] for record in records) - duration_s
    lines, lagging_ids = [], set()
    for record in records:
        if record["type"] in ("sent", "received") or "time" in record.get("event", {}):
            if record["time"] >= start_time:
                lagging_ids.add(record["id"])
            if record["id"] in lagging_ids:
                continue
        lines.append(json.dumps(record) + "\n")
    (recording / JOURNAL_FILE_NAME).write_text("".join(lines))


def test_short_run_keeps_every_promise(tmp_path):
    plan = Plan(seed=1, duration_s=25, fault_interval_s=2)
    plan.create_fleet(tmp_path / "fleet")
    record_machine(plan, Machine(0, tmp_path / "fleet", tmp_path / "disks"), tmp_path, None)
    history = merge_recordings(tmp_path)

    assert history.faults
    assert_promises_kept(history)


def test_run_on_two_machines_continues_after_one_restarts(tmp_path):
    plan = Plan(2, 25, 4, fault_groups=["links"], machines=["127.0.0.1:4800", "127.0.0.1:4810"])
    plan.create_fleet(tmp_path / "fleet")
    variables = [f"PYTHON={sys.executable}", f"DIRECTORY={tmp_path}"]
    namespaces = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
    subprocess.run(
        [*namespaces, "env", *variables, "sh", "-ec", f"PATH=$PATH:/usr/sbin{TWO_MACHINE_SCRIPT}"],
        cwd=Path(__file__).parents[2],
        check=True,
    )
    history = merge_recordings(tmp_path)

    power_losses = [fault for fault in history.faults if fault.kind is FaultKind.POWER_LOSS]
    assert [fault.target for fault in power_losses] == plan.get_devices(1)
    assert_promises_kept(history)

    remove_last_timed_records(tmp_path / "machine1-start0", duration_s=1)
    assert_promises_kept(merge_recordings(tmp_path))
