"""A short seeded run of the real programs under faults."""

from promise_check.checker import check_history
from promise_check.recorder import record_history

EXPECTED_CHECKS = (
    "p1.control_packets_to_unleased",
    "p2.frames_delivered",
    "p3.exactly_once",
    "p4.acknowledged_is_visible",
    "p5.hold",
)


def test_short_run_keeps_every_promise(tmp_path):
    history = record_history(tmp_path, seed=1, duration_s=25, mean_fault_interval_s=2)
    verdict = check_history(history)

    assert history.faults
    assert [check for check in EXPECTED_CHECKS if not verdict.counts[check]] == []
    # Time bounds need an idle machine; `python3 -m promise_check` judges them.
    assert [finding for finding in verdict.violations if not finding.is_time_bound] == []
