"""After an unconfirmed revocation, each `fleet enroll` waits 2 s for the stopped servers."""

import time

import pytest
from operator_support import create_pool

MAX_DURATION_S = 2 * 0.3 + 0.6  # Two timeouts, and the command's own work.


def measure_enrollment_duration_s(lab, has_pending_revocation):
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "bob")
    for server in servers[:2]:
        server.process.kill()
    if has_pending_revocation:
        assert operator.run_command("fleet", "revoke", "bob").exit_status == 1
    start_time = time.monotonic()
    operator.check_command("fleet", "enroll", "carol")
    return time.monotonic() - start_time


@pytest.mark.xfail(reason="ops9-7")
def test_enrollment_waits_for_at_most_two_timeouts(lab):
    assert measure_enrollment_duration_s(lab, has_pending_revocation=True) < MAX_DURATION_S
