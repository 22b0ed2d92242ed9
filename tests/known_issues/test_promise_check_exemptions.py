"""The promise check accepts a gap of 1 s while one of three relays and every link work."""

import pytest

from promise_check.checker import check_history
from promise_check.history import Fault, FaultKind
from tests.promise_check.test_promise_checker import drop_frames, history  # noqa: F401

pytestmark = pytest.mark.xfail(reason="known-14", raises=AssertionError)


def test_gap_after_two_servers_fail_is_a_violation(history):  # noqa: F811
    for server in ("server1", "server2"):
        history.add_fault(Fault(FaultKind.PAUSE, server, 60, 62))
    drop_frames(history, 60.05, 61.05)
    verdict = check_history(history)
    assert verdict.violations or verdict.stalled
