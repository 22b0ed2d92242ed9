"""Single frames are lost in the seconds after a link or a server fails, although a path works."""

import pytest

from promise_check.checker import check_history
from promise_check.deployment import Machine
from promise_check.merge import merge_recordings
from promise_check.plan import Plan
from promise_check.recorder import record_machine

pytestmark = pytest.mark.xfail(reason="checks-3", strict=False, raises=AssertionError)


def test_frames_are_lost_only_by_the_network(tmp_path):
    plan = Plan(seed=941, duration_s=30, fault_interval_s=4)
    plan.create_fleet(tmp_path / "fleet")
    record_machine(plan, Machine(0, tmp_path / "fleet", tmp_path / "disks"), tmp_path, None)
    violations = check_history(merge_recordings(tmp_path)).violations
    assert [finding for finding in violations if finding.check == "p2.needless_loss"] == []
