"""The promise check runs no group call, no call with a bitrate range and no stream."""

from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(reason="known-14")


@pytest.mark.parametrize("operation", ["open_group_call", "get_target_bitrate", "open_stream"])
def test_workload_has_operation(operation):
    sources = (Path(__file__).parents[2] / "promise_check").glob("*.py")
    assert any(operation in source.read_text() for source in sources)
