"""Checks a history against every promise."""

from promise_check.check_calls import check_calls
from promise_check.check_groups import check_groups
from promise_check.check_leases import check_leases
from promise_check.check_registry import check_registry
from promise_check.check_streams import check_streams
from promise_check.check_transfers import check_transfers
from promise_check.history import History
from promise_check.verdict import Verdict


def check_history(history: History) -> Verdict:
    verdict = Verdict()
    verdict.counts.update(f"faults.{fault.kind}" for fault in history.faults)
    verdict.update_maximum("clock_error_ms", history.clock_error_ms)
    for time, message in history.recorder_errors:
        verdict.expect(False, "recorder", time, message)
    for run in history.daemon_runs:
        message = f"{run.phone} exited with status {run.exit_status}: {run.error_output[-500:]}"
        verdict.expect(run.exit_status is None, "no_crash", run.end_time, message)
    for check in (
        check_leases,
        check_calls,
        check_groups,
        check_transfers,
        check_streams,
        check_registry,
    ):
        check(history, verdict)
    return verdict
